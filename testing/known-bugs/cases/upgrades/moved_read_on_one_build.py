"""An over-read is signed on only one build, if the other has it in another function and an object of another size.

Trigger: the other build's block has 24 bytes. The detection comes during a roll-out, or is kept during the upgrade,
with or without a retirement. The other build may have an overrun behind the read.
Control: its block has 16 bytes, as in the first build.
Before the fix: one build's servers pass the exploit.
"""

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import WORK, wait_for
from rig.servers import command_server
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import linked_server, sign

SOURCE = """
__attribute__((noinline)) void %(function)s(int length) {
    volatile char *text = calloc(%(size)d, 1);
    for (int at = 0; at < length; at++) sink += text[at];
    %(then)s
    free((void *)text);
}
void do_ECHO(char *length) { %(function)s(atoi(length)); }
"""
EXPLOIT = b"ECHO 64"
# Only this very exploit overruns, so a server that stops the variant has a signature for the read.
OVERRUN, VARIANT = "if (length == 64) ((volatile char *)malloc(8))[8] = 1;", b"ECHO 60"


def build(function, size, then=""):
    source = SOURCE % {"function": function, "size": size, "then": then}
    return command_server("app", source).rename(WORK / f"{function}{size}{len(then)}")


def during_a_roll_out(old, new):
    fleet = LabFleet(services=[old])
    fleet.command("upgrade", new)
    fleet.settle()
    sign(fleet, EXPLOIT)
    return linked_server(fleet.hosts[0], old)


def kept_during_the_upgrade(old, new, is_retired=False):
    fleet = LabFleet(services=[old])
    keeper, other = fleet.split()[1][:2]
    cut([keeper])
    wait_for(lambda: keeper.keeps(EXPLOIT))
    fleet.command("upgrade", new)
    if is_retired:
        fleet.command("retire", "app", "--older")
    heal()
    fleet.settle()
    return linked_server(other, new)


@fixed_bug("record-130", "core-132", needs=["nftables"])
def case():
    old, renamed, resized = build("echo", 16), build("repeat", 16), build("repeat", 24)
    control = during_a_roll_out(old, renamed)
    wait_for(lambda: not control.serves(EXPLOIT))
    old_server = during_a_roll_out(old, resized)
    expect(eventually(lambda: not old_server.serves(EXPLOIT)), "after a 202, the old build stops the exploit")
    new_server = kept_during_the_upgrade(old, resized)
    expect(eventually(lambda: not new_server.serves(EXPLOIT)), "a kept exploit is stopped on the new build")
    last_server = kept_during_the_upgrade(old, resized, is_retired=True)
    expect(eventually(lambda: not last_server.serves(EXPLOIT)), "so is one whose own build has been retired")
    with_overrun = during_a_roll_out(build("repeat", 24, OVERRUN), old)
    expect(eventually(lambda: not with_overrun.serves(VARIANT)), "the read is signed beside an overrun")
