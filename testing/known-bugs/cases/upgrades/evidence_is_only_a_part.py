"""An upgrade calls a bug fixed, because its evidence is only a part of the attack.

Trigger: the new build renames two bugs, and reaches them only after a login. A detector's host has cut the login out of
one attack, and a liar has submitted the other without it.
Control: both attacks are stopped on the old build, and the new build's detector stops them too.
Before the fix: the upgrade succeeds, and the new build's other servers pass both.
"""

import socket
from contextlib import suppress

from rig.fleet import FoundedFleet
from rig.program import PATIENCE, wait_for
from rig.servers import command_server
from rig.verdict import expect, fixed_bug
from rig.versions import linked_server, overrun, sign

COMMAND = """
__attribute__((noinline)) static void copy_%(bug)s%(version)d(char *text) {
    volatile char *field = malloc(16);
    for (long at = 0; text[at]; at++) field[at] = '%(bug)s';
}
void do_%(bug)s(char *text) { if (sink >= %(version)d) copy_%(bug)s%(version)d(text); }
"""


def build(version):
    source = "".join(COMMAND % {"bug": bug, "version": version} for bug in "AB")
    folder = command_server("app", source + "void do_LOGIN(char *name) { sink = 1; }")
    return folder.rename(folder.with_name(f"app{version}"))


def passes(server, bug):
    with socket.create_connection(("127.0.0.1", server.port), PATIENCE) as client, suppress(ConnectionResetError):
        return all(client.sendall(it) or client.recv(2) == b"ok" for it in (b"LOGIN guest", overrun(bug)))
    return False


def detector(host, folder):
    server = linked_server(host, folder, detect="always")
    wait_for(lambda: host.status()["servers"][0]["detector"])
    return server


@fixed_bug("tools-37", "K17")
def case():
    old, new = build(0), build(1)
    fleet = FoundedFleet(hosts=7, service=old)
    first, second, third = fleet.split()[1]
    assert not passes(detector(first, old), "A")
    wait_for(lambda: third.check(overrun("A")).get("entry"))
    sign(fleet, overrun("B"))
    has_stopped = fleet.attempt("upgrade", new).returncode != 0
    fleet.command("status", "--wait")
    armed, ordinary = detector(second, new), linked_server(third, new)
    passed = [passes(ordinary, bug) for bug in "AB"]
    assert has_stopped or not any(passes(armed, bug) for bug in "AB")
    for has_passed, who in zip(passed, ("the detector's host", "a liar"), strict=True):
        expect(has_stopped or not has_passed, f"an attack that {who} cut down stays stopped")
