"""A kept over-read is dropped if its build is retired, and the new one has it in another function and a larger object.

Trigger: the host is cut off during the upgrade and the retirement.
Control: a new build that only reads one byte past every argument gets no signature.
Before the fix: the new build's servers pass the exploit.
"""

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import WORK, wait_for
from rig.servers import command_server
from rig.verdict import eventually, expect, fixed_bug, never
from rig.versions import linked_server

SOURCE = """
__attribute__((noinline)) void %s(int length) {
    volatile char *text = calloc(%d, 1);
    for (int at = 0; at < length; at++) sink += text[at];
    free((void *)text);
}
void do_ECHO(char *length) { %s(%s); }
"""
EXPLOIT = b"ECHO 64"


def build(function, size, length="atoi(length)"):
    return command_server("app", SOURCE % (function, size, function, length)).rename(WORK / function)


def server_after_a_retirement(old, new):
    fleet = LabFleet(services=[old])
    keeper, other = fleet.split()[1][:2]
    cut([keeper])
    wait_for(lambda: keeper.keeps(EXPLOIT))
    fleet.command("upgrade", new)
    fleet.command("retire", "app", "--older")
    heal()
    fleet.settle()
    return linked_server(other, new)


@fixed_bug("record-130", needs=["nftables"])
def case():
    old = build("echo", 16)
    sound = server_after_a_retirement(old, build("checksum", 24, length="23 + strlen(length)"))
    assert never(lambda: not sound.serves(EXPLOIT))
    server = server_after_a_retirement(old, build("repeat", 24))
    expect(eventually(lambda: not server.serves(EXPLOIT)), "the kept exploit is stopped on the new build")
