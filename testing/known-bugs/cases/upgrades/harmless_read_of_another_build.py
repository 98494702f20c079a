"""A detected over-read gets a signature for a harmless read of another build, which does not have the bug.

Trigger: that build reads one byte past every argument. The detection comes during a roll-out, or is kept during one.
Control: if it does not, its servers go on answering.
Before the fix: its servers stop ordinary requests.
"""

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import WORK, wait_for
from rig.servers import command_server
from rig.verdict import expect, never, fixed_bug
from rig.versions import linked_server, sign

VULNERABLE = """
__attribute__((noinline)) void echo(int length) {
    volatile char *text = calloc(16, 1);
    for (int at = 0; at < length; at++) sink += text[at];
    free((void *)text);
}
void do_ECHO(char *length) { echo(atoi(length)); }
"""
SOUND = """
__attribute__((noinline)) void checksum(char *text) {
    long size = strlen(text) + 1;
    volatile char *parts = memcpy(malloc(size), text, size);
    for (int at = 0; at < size + %d; at++) sink += parts[at];
    free((void *)parts);
}
void do_ECHO(char *length) { checksum(length); }
"""
EXPLOIT, ORDINARY = b"ECHO 64", b"ECHO 4"


def build(name, source):
    return command_server("app", source).rename(WORK / name)


def during_a_roll_out(sound, vulnerable):
    fleet = LabFleet(services=[sound])
    fleet.command("upgrade", vulnerable)
    fleet.settle()
    server = linked_server(fleet.hosts[0], sound, detect="always")
    assert server.serves(ORDINARY)
    sign(fleet, EXPLOIT)
    return server


def kept_during_the_fix(vulnerable, sound):
    fleet = LabFleet(services=[vulnerable])
    keeper, other = fleet.split()[1][:2]
    cut([keeper])
    wait_for(lambda: keeper.keeps(EXPLOIT))
    fleet.command("upgrade", sound)
    server = linked_server(other, sound)
    assert server.serves(ORDINARY)
    heal()
    fleet.settle()
    return server


@fixed_bug("core-130", needs=["nftables"])
def case():
    vulnerable = build("vulnerable", VULNERABLE)
    exact, one_past = (build(f"sound{past}", SOUND % past) for past in (0, 1))
    assert during_a_roll_out(exact, vulnerable).serves(ORDINARY)
    older = during_a_roll_out(one_past, vulnerable)
    expect(never(lambda: not older.serves(ORDINARY)), "the build from before the bug answers an ordinary request")
    fixed = kept_during_the_fix(vulnerable, one_past)
    expect(never(lambda: not fixed.serves(ORDINARY)), "the build that fixes the bug answers an ordinary request")
