"""A kept over-read gets a signature for a harmless read of the fixed build, once its own build is retired.

Trigger: the fixed build reads one byte past every argument. The old one is retired while the keeper is cut off.
Control: if it does not read that byte, its servers go on answering. A build that only renames the bug stops it.
Before the fix: its servers stop ordinary requests.
"""

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import WORK, wait_for, within
from rig.servers import command_server
from rig.verdict import expect, fixed_bug, never
from rig.versions import linked_server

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


def kept_during_the_fix(vulnerable, sound):
    fleet = LabFleet(services=[vulnerable])
    keeper, other = fleet.split()[1][:2]
    cut([keeper])
    wait_for(lambda: keeper.keeps(EXPLOIT))
    fleet.command("upgrade", sound)
    fleet.command("retire", "app", "--older")
    server = linked_server(other, sound)
    assert server.serves(ORDINARY)
    heal()
    fleet.settle()
    return server


@fixed_bug("core-141", needs=["nftables"])
def case():
    vulnerable = build("vulnerable", VULNERABLE)
    exact, one_past = (build(f"sound{past}", SOUND % past) for past in (0, 1))
    control = kept_during_the_fix(vulnerable, exact)
    assert not within(2, lambda: not control.serves(ORDINARY))
    renamed = kept_during_the_fix(vulnerable, build("renamed", VULNERABLE.replace("echo(", "repeat(")))
    wait_for(lambda: not renamed.serves(EXPLOIT))
    fixed = kept_during_the_fix(vulnerable, one_past)
    expect(never(lambda: not fixed.serves(ORDINARY)), "the build that fixes the bug answers an ordinary request")
