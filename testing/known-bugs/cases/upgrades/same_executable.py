"""A server is taken for the wrong build.

Trigger: one upgrade fixes a bug in only a shared library, and the next avoids another by only a file. A server then
executes another program.
Control: a server of the newest build is shown as that.
Before the fix: old servers count as the newest build, so their attacks are never signed and their build can be retired.
"""

import socket

from rig.fleet import FoundedFleet
from rig.program import WORK, cordon, each, wait_for
from rig.servers import MAIN
from rig.services import commands_source
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import app, linked_server, overrun, with_approvals

LIBRARY = """
#include <unistd.h>
void do_A(char *text) {
    volatile char *field = malloc(%d);
    for (long at = 0; text[at]; at++) field[at] = text[at];
}
void do_B(char *text) {
    volatile char *field = malloc(access("roomy", F_OK) ? 16 : 64);
    for (long at = 0; text[at]; at++) field[at] = text[at] + 1;
}
void do_EXEC(char *path) { execl(path, path, "0", NULL); }
"""


def build(version, size, *files):
    (folder := WORK / f"version{version}").mkdir()
    (folder / "parse.c").write_text(commands_source(LIBRARY % size))
    head = "#include <stdio.h>\n#include <stdlib.h>\nint LLVMFuzzerTestOneInput(const void *, size_t);\n"
    (folder / "main.c").write_text(head + MAIN)
    (folder / "service.toml").write_text('name = "app"\ncommand = ["./server", "7000"]\n')
    for name in files:
        (folder / name).touch()
    cordon("cc", "-O2", "-w", "-shared", "-fPIC", "-o", "libparse.so", "parse.c", cwd=folder)
    cordon("cc", "-O2", "-w", "-o", "server", "main.c", "-L.", "-lparse", "-Wl,-rpath,$ORIGIN", cwd=folder)
    return folder


def detector(host, folder):
    server = linked_server(host, folder, detect="always")
    wait_for(lambda: view(host).get("detector"))
    return server


def view(host):
    return next(iter(host.status().get("servers", [])), {})


@fixed_bug("tools-13", "clients-30", "clients-9")
def case():
    old, new, configured = each(lambda it: build(*it), [(0, 16), (1, 64), (2, 64, "roomy")])
    fleet = FoundedFleet(hosts=7, service=old)
    first, second, third = fleet.split()[1]

    def gets_signed(server, bug):
        height = third.height()
        return eventually(lambda: server.serves(overrun(bug)) is False and third.height() > height)

    def can_retire():
        return fleet.attempt("retire", "app", "--older").returncode == 0

    with_approvals(fleet, "upgrade", new)
    servers = [detector(first, old), detector(second, new)]
    assert view(second)["build"] == 1
    expect(view(first)["build"] == 0, "a server with the old library runs the old build")
    expect(gets_signed(servers[0], "A") and not can_retire(), "it stays protected")

    servers[0].process.kill()
    wait_for(lambda: not view(first))
    with_approvals(fleet, "upgrade", configured)
    expect(gets_signed(servers[1], "B") and not can_retire(), "so does a server that lacks the new file")

    with_approvals(fleet, "upgrade", other := app(3), "--force")
    with socket.create_connection(("127.0.0.1", servers[1].port)) as client:
        client.sendall(f"EXEC {other}/server".encode())
        expect(eventually(lambda: view(second).get("build") == 3), "a server is the build that it has executed")
