"""The sandbox refuses a `clone` that asks for a namespace, with an error that the server does not expect.

Trigger: as in vsftpd, each session gets a new IPC namespace, or a plain fork after EINVAL or EPERM.
Control: the same server with no such flag has the same bug signed.
Before the fix: the detector saw the fault, and it got no signature.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.recordings import BUGS, LOOP
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SERVE = r"""
#include <errno.h>
#include <linux/sched.h>
#include <sys/syscall.h>
static void serve(int client) {
    char line[128] = "";
    long child = syscall(SYS_clone, FLAGS | SIGCHLD, 0);
    if (child < 0 && (errno == EINVAL || errno == EPERM)) child = fork();
    if (child) return;
    if (read(client, line, 100) > 0) second_bug(line), write(client, "ok", 2);
    _exit(0);
}
"""


def is_signed(host, folder):
    host.service = folder.name
    server = Server(host, folder, detect="always")
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))
    assert server.serves(b"ada")
    assert not server.serves(b"x" * 40)

    def signed():
        return any(it["signatures"] for it in host.status()["servers"])

    wait_for(lambda: signed() or '"event":"unreproduced"' in host.said())
    return signed()


@fixed_bug("user-220")
def case():
    plain = command_server("plain", "", BUGS + SERVE + LOOP, ["-DFLAGS=0"])
    isolated = command_server("isolated", "", BUGS + SERVE + LOOP, ["-DFLAGS=CLONE_NEWIPC"])
    fleet = LabFleet(services=[plain, isolated])
    assert is_signed(fleet.hosts[0], plain)
    expect(is_signed(fleet.hosts[1], isolated), "the attack on an isolated session is signed")
