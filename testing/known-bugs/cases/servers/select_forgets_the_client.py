"""A confirmed overrun is answered if the server times its reads with `select`, as cpp-httplib does.

Trigger: a helper calls `select` on the one client and reads. The request then syncs a file, and overruns an array.
Control: the helper calls `poll`, and the attacker is dropped.
Expected failure: the attacker gets its reply.
"""

from rig.fleet import LabFleet
from rig.servers import MAIN, armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <poll.h>
#include <unistd.h>
__attribute__((noinline)) static long timed_read(int client, void *buffer, size_t capacity) {
    fd_set one = {0};
    FD_SET(client, &one);
    if (SELECTS) select(client + 1, &one, 0, 0, &(struct timeval){600});
    else poll(&(struct pollfd){client, POLLIN}, 1, 600000);
    return read(client, buffer, capacity);
}
__attribute__((noinline)) static void do_NAME(char *s) {
    char name[16];
    fsync(1);
    sink = strspn(strcpy(name, s), "abc"); /* The planted bug. */
}
"""
TIMED = MAIN.replace("read(", "timed_read(")
EXPLOIT = b"NAME " + b"x" * 200


def drops_attacker(fleet, host, folder):
    host.service = folder.name
    fleet.confirm(EXPLOIT, folder.name)
    server = armed_server(host, folder)
    is_dropped = not server.serves(EXPLOIT)
    assert server.serves(b"NAME ada")
    return is_dropped


@fixed_bug("clients-133")
def case():
    control, trigger = (command_server(f"timed{it}", SOURCE, TIMED, [f"-DSELECTS={it}"]) for it in (0, 1))
    fleet = LabFleet(services=[control, trigger])
    assert drops_attacker(fleet, fleet.hosts[-1], control)
    expect(drops_attacker(fleet, fleet.hosts[-2], trigger), "the attacker is dropped")
