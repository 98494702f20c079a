"""A correct server uses a null pointer only if an open file changes its inode, as it never does on Linux.

Trigger: it deletes or replaces a file that it has open and has written to, and asks for the descriptor's status again.
Control: the live server answers each request, and one that deletes nothing is no exploit.
Expected failure: each request is taken for an exploit.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
long one, *results[2] = {0, &one};
static int logs[2];
static struct stat before, after;
__attribute__((constructor)) static void start(void) { logs[0] = creat("log", 0600), logs[1] = creat("other", 0600); }
static void compare(int file) { fstat(file, &after), sink = *results[before.st_ino == after.st_ino]; }
static void do_keep(char *s) { fstat(logs[0], &before), compare(logs[0]); }
static void do_delete(char *s) { fstat(logs[0], &before), unlink("log"), compare(logs[0]); }
static void do_replace(char *s) {
    fstat(logs[1], &before), close(creat("new", 0600)), rename("new", "other"), compare(logs[1]);
}
"""


def is_taken(host, request):
    return wait_for(lambda: (code := host.detect(request)[0]) not in (0, 429, 503) and code) != 422


@fixed_bug("verdict-404")
def case():
    folder = command_server("logs", SOURCE)
    host = LabFleet(services=[folder]).hosts[-1]
    server, requests = Server(host, folder), [b"delete a", b"replace a"]
    assert all(server.serves(request) for request in [b"keep a", *requests])
    assert not is_taken(host, b"keep a")
    for request in requests:
        expect(not is_taken(host, request), f"{request.decode()} is no exploit")
