"""`cordon revoke` lifts only one of the two entries that one detection of a moved over-read has made.

Trigger: the new build has the read in another function, and a block of 24 bytes.
Control: if its block has 16 bytes, as in the old build, both entries are lifted.
Before the fix: the command succeeds, and the old build's servers go on blocking.
"""

from rig.fleet import LabFleet
from rig.program import WORK, wait_for
from rig.servers import command_server
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import linked_server, sign

SOURCE = """
__attribute__((noinline)) void %(function)s(int length) {
    volatile char *text = calloc(%(size)d, 1);
    for (int at = 0; at < length; at++) sink += text[at];
    free((void *)text);
}
void do_ECHO(char *length) { %(function)s(atoi(length)); }
"""
REQUEST = b"ECHO 64"


def build(function, size):
    return command_server("app", SOURCE % {"function": function, "size": size}).rename(WORK / f"{function}{size}")


def old_server_after_a_revocation(old, new):
    fleet = LabFleet(services=[old])
    fleet.command("upgrade", new)
    fleet.settle()
    fleet.command("revoke", sign(fleet, REQUEST))
    fleet.settle()
    server = linked_server(fleet.hosts[0], old)
    if "in force" in fleet.command("log"):
        wait_for(lambda: not server.serves(REQUEST))
    return server


@fixed_bug("core-133")
def case():
    old, renamed, resized = build("echo", 16), build("repeat", 16), build("repeat", 24)
    assert old_server_after_a_revocation(old, renamed).serves(REQUEST)
    server = old_server_after_a_revocation(old, resized)
    expect(eventually(lambda: server.serves(REQUEST)), "the revocation lifts the block on the old build too")
