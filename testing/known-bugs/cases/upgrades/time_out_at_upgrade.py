"""A server reads to the end of the stream. Its next build has a time-out of a second, and the third renames a bug.

Trigger: the old build has no time-out, as no replay of a build of 0.2.0 has, so its evidence has no close.
Control: the old build stops the attack, and the new one serves a harmless request.
Before the fix: the upgrade called the bug fixed, and the new build's server let the same attack through.
"""

import socket
from contextlib import suppress

from rig.program import PATIENCE, wait_for
from rig.recordings import BUGS, LOOP, Detector
from rig.servers import command_server
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import linked_server

SOURCE = r"""
static char *volatile user;
__attribute__((noinline)) void greet(char *s) { char *name = malloc(9); sink = *strcpy(name, s); user = name; }
static void serve(int client) {
    char text[128] = "";
    long used = 0, got;
    setsockopt(client, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){SECONDS}, sizeof(struct timeval));
    while ((got = read(client, text + used, 100 - used)) > 0) used += got;
    if (!got) greet(text), send(client, "ok", 2, MSG_NOSIGNAL);
}
"""
ATTACK = b"x" * 16


class PlainDetector(Detector):
    def __init__(self):
        self.start(command_server("old", "", BUGS + SOURCE + LOOP, ["-DSECONDS=0"]))


def later_build(function):
    folder = command_server(function, "", BUGS + SOURCE.replace("greet", function) + LOOP, ["-DSECONDS=1"])
    (folder / "service.toml").write_text((folder / "service.toml").read_text().replace(f'"{function}"', '"old"'))
    return folder


def serves(server, request):
    with socket.create_connection(("127.0.0.1", server.port), PATIENCE) as client, suppress(OSError):
        client.sendall(request)
        client.shutdown(socket.SHUT_WR)
        return client.recv(2) == b"ok"
    return False


@fixed_bug("verdict-303")
def case():
    timed, new = later_build("greet"), later_build("welcome")
    detector = PlainDetector()
    assert not serves(detector.server, ATTACK)
    wait_for(lambda: all(any(it["kind"] == "signature" for it in host.log()) for host in detector.fleet.hosts))
    detector.fleet.command("upgrade", timed)
    is_kept = "no longer trips" not in detector.fleet.command("upgrade", new)
    server = linked_server(detector.fleet.hosts[1], new)
    wait_for(lambda: serves(server, b"hello"))
    expect(is_kept and eventually(lambda: not serves(server, ATTACK)), "the new build's server stops the attack")
