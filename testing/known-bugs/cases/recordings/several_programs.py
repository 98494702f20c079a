"""A service has two programs with a bug each. The first takes a client, and hands it to the second as a local socket.

Trigger: one attack on each program.
Control: a harmless request passes through both.
Before the fix: only one program can be enrolled, and what the second reads is not recorded.
"""

import re
import shutil
import socket
from contextlib import suppress

from rig import recordings
from rig.fleet import LabFleet
from rig.program import PATIENCE, WORK, cordon, spawn, wait_for
from rig.verdict import expect, fixed_bug

PRELUDE = "#include <stdio.h>\n#include <stdlib.h>\n#include <string.h>\nstatic volatile char sink;\n" + r"""
#include <sys/socket.h>
static struct { struct cmsghdr head; int file; } handed = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
static struct msghdr message = {0, 0, &(struct iovec){(char[1]){0}, 1}, 1, &handed, sizeof handed};
""" + recordings.BUGS
FRONT = r"""
static void serve(int client) {
    char line[128] = "";
    struct sockaddr_storage address = {AF_UNIX};
    socklen_t size = sizeof address;
    int ends[2], listener = socket(AF_UNIX, SOCK_STREAM, 0), caller = socket(AF_UNIX, SOCK_STREAM, 0);
    if (read(client, line, 100) <= 0) return;
    if (*line == '!') return plain_bug(line);
    bind(listener, (void *)&address, sizeof(short)), listen(listener, 1);
    getsockname(listener, (void *)&address, &size);
    if (connect(caller, (void *)&address, size)) return;
    if (!fork()) dup2(listener, 10), execl(getenv("BACK"), "back", "called", NULL), _exit(1);
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends), handed.file = ends[1], sendmsg(caller, &message, 0), close(ends[1]);
    write(ends[0], line, strlen(line));
    if (read(ends[0], line, 2) == 2) write(client, line, 2);
    wait(0), close(ends[0]), close(caller), close(listener);
}
"""
BACK = r"""
int main(int count, char **words) {
    char line[128] = "";
    if (count > 1) recvmsg(accept(10, 0, 0), &message, 0);
    if (read(handed.file, line, 100) > 0) second_bug(line), write(handed.file, "ok", 2);
}
"""
SETTINGS = """name = "pair"
command = ["./front", "7000"]
[[programs]]
command = ["./back"]
worker = { descriptors = { 0 = "client unix" } }
"""


def serves(process, request):
    port = int(wait_for(lambda: re.search(r"listening on (\d+)\n", process.said()))[1])
    with socket.create_connection(("127.0.0.1", port), PATIENCE) as client, suppress(ConnectionResetError):
        client.sendall(request)
        return client.recv(2) == b"ok"
    return False


@fixed_bug("sandbox-522")
def case():
    (folder := WORK / "services/pair").mkdir(parents=True)
    (folder / "service.toml").write_text(SETTINGS)
    for name, source in ("front", FRONT + recordings.LOOP), ("back", BACK):
        (folder / f"{name}.c").write_text(PRELUDE + source)
        cordon("cc", "-O1", "-w", "-o", name, f"{name}.c", cwd=folder)
    fleet = LabFleet(services=[folder])

    def start(host, detect, back):
        words = "--detect", detect, "--worker", back, "--worker", folder / "front", "--", folder / "front", 0
        process = spawn("run", "pair", "--api", host.api, *words, prefix=["env", f"BACK={back}"])
        wait_for(lambda: host.status().get("servers"))
        return process

    def signatures(host):
        return host.status()["servers"][0]["signatures"]

    first, other, third = fleet.hosts[:3]
    detector, protected = start(first, "always", folder / "back"), start(other, "never", folder / "back")
    wait_for(lambda: first.status()["servers"][0]["detector"])
    assert serves(detector, b"ada")
    for count, byte in enumerate([b"!", b"x"], 1):
        serves(detector, byte * 40)
        wait_for(lambda count=count: signatures(other) == count or '"event":"unreproduced"' in first.said())
        expect(signatures(other) == count, f"the bug of program {count} is signed")
        expect(not serves(protected, byte * 50) and serves(protected, b"eve"), "a variant is stopped on another host")

    expect(other.check(b"ada").get("reason") == "partial_replay", "a check says why it cannot vouch for a request")

    shutil.copy(folder / "back", changed := WORK / "back")
    changed.write_bytes(changed.read_bytes() + b"\0")
    start(third, "never", changed)
    builds = [host.status()["servers"][0]["build"] for host in (other, third)]
    expect(builds[0] is not None and builds[1] is None, "a change to the second program is another build")
