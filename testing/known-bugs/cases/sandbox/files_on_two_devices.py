"""A correct server uses a null pointer only if a file that it makes is on another device than its neighbours.

Trigger: it compares the new file's device with that of its folder, or of a packed file that it has open for writing.
Control: the live server answers each request, and one that compares two new files is no exploit.
Before the fix: each request is taken for an exploit.
"""

from rig.fleet import LabFleet
from rig.program import WORK, cordon, wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <fcntl.h>
#include <sys/stat.h>
long one, *results[2] = {0, &one};
static void compare(int file) {
    struct stat given, made;
    fstat(file, &given), fstat(creat("new", 0600), &made), sink = *results[given.st_dev == made.st_dev];
}
static void do_made(char *s) { compare(creat("other", 0600)); }
static void do_folder(char *s) { compare(open(".", O_RDONLY)); }
static void do_packed(char *s) { compare(open("journal", O_WRONLY)); }
"""


def is_taken(host, request):
    return wait_for(lambda: (code := host.detect(request)[0]) not in (0, 429, 503) and code) != 422


@fixed_bug("verdict-421")
def case():
    folder = command_server("devices", SOURCE)
    for place in WORK, folder:
        (place / "journal").touch()
    cordon("service", "build", folder)
    host = LabFleet(services=[folder]).hosts[-1]
    server, requests = Server(host, folder), [b"folder a", b"packed a"]
    assert all(server.serves(request) for request in requests) and not is_taken(host, b"made a")
    for request in requests:
        expect(not is_taken(host, request), f"{request.decode()} is no exploit")
