"""An attack gets no signature if the server reads it with `splice`.

Trigger: a detector that reads in that way is attacked.
Control: with `read`, `preadv2` or `syscall` the same attack is signed.
Each build's replay of the raw attack finds the fault.
Expected failure: no signature comes.
"""

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import wait_for
from rig.servers import MAIN, Server, command_server
from rig.services import replay
from rig.verdict import eventually, expect, open_bug

SOURCE = r"""
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
static long by_read(int client, void *to, size_t bytes) { return read(client, to, bytes); }
static long by_syscall(int client, void *to, size_t bytes) { return syscall(SYS_read, client, to, bytes); }
static long by_preadv2(int client, void *to, size_t bytes) {
    return preadv2(client, &(struct iovec){to, bytes}, 1, -1, 0);
}
static long by_splice(int client, void *to, size_t bytes) {
    static int ends[2];
    if (!*ends) pipe(ends);
    long length = splice(client, 0, ends[1], 0, bytes, 0);
    return length > 0 ? read(ends[0], to, length) : length;
}
__attribute__((noinline)) static void do_NAME(char *s) {
    char name[16];
    sink = strspn(strcpy(name, s), "abc"); /* The planted bug. */
}
"""
CALLS = "read", "preadv2", "syscall", "splice"
EXPLOIT = b"NAME " + b"x" * 60


def attack(host, folder):
    """Returns a test of whether the attack has been signed."""
    assert replay(folder, EXPLOIT)["verdict"] == "fault"
    host.service = folder.name
    server = Server(host, folder, "always")
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))
    assert server.serves(b"NAME ada")
    server.serves(EXPLOIT)
    return lambda: signatures(host) == [1]


@open_bug("clients-137")
def case():
    control, vectored, raw, *triggers = (command_server(it, SOURCE, MAIN.replace("read(", f"by_{it}(")) for it in CALLS)
    fleet = LabFleet(services=[control, vectored, raw, *triggers])
    wait_for(attack(fleet.hosts[-1], control))
    wait_for(attack(fleet.hosts[-2], vectored))
    wait_for(attack(fleet.hosts[-3], raw))
    for host, folder in zip(fleet.hosts, triggers, strict=False):
        expect(eventually(attack(host, folder)), f"an attack that {folder.name} has read is signed")
