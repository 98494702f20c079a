"""A detection gets 202, although a second bug that it trips on an older build has no signature.

Trigger: the input makes an over-read, which both builds have, and then an overrun, which the newest has fixed.
Control: with only the old build enrolled, the same input gets both signed.
Before the fix: the old build's servers pass the overrun.
"""

from rig.fleet import LabFleet
from rig.program import WORK, wait_for
from rig.servers import command_server
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import linked_server, sign

SOURCE = """
__attribute__((noinline)) void peek(int length) {
    volatile char *text = calloc(16, 1);
    for (int at = 0; at < length; at++) text[at];
}
__attribute__((noinline)) void poke(int length) {
    volatile char *field = malloc(%d);
    for (int at = 0; at < length; at++) field[at] = 1;
}
void do_X(char *lengths) { peek(atoi(lengths)), poke(atoi(lengths + 3)); }
"""
BOTH, OVERRUN = b"X 40 20", b"X 01 20"


def old_server(old, *later):
    fleet = LabFleet(services=[old])
    for folder in later:
        fleet.command("upgrade", folder)
    fleet.settle()
    sign(fleet, BOTH)
    return linked_server(fleet.hosts[0], old)


@fixed_bug("record-131")
def case():
    old, fixed = (command_server("app", SOURCE % size).rename(WORK / f"app{size}") for size in (17, 100))
    control = old_server(old)
    wait_for(lambda: not control.serves(OVERRUN))
    server = old_server(old, fixed)
    expect(eventually(lambda: not server.serves(OVERRUN)), "after a 202, the old build stops the overrun")
