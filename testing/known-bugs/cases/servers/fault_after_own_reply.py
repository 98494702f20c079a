"""One request, with nothing pipelined, ends the worker if its null pointer comes after the start of its own reply.

Trigger: the server sends a status, and then looks up the item. The status needs only a part of the request.
Control: the server outlives an attack whose status needs all of it, even with an anonymous shared mapping.
Expected failure: the worker ends.
"""

from contextlib import suppress

from rig.fleet import LabFleet
from rig.servers import MAIN, armed_server, command_server
from rig.verdict import expect, open_bug

SOURCE = r"""
#include <sys/mman.h>
#include <sys/socket.h>
static int client;
long first, *items[2] = {&first};
static void do_MAP(char *s) { mmap(0, 4096, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0); }
static void do_GET(char *s) {
    if (!*s || send(client, "ok:", 3, MSG_NOSIGNAL) < 0) return;
    sink = *items[atoi(s) == 1 || atoi(s) == 75]; /* The planted bug. */
}
"""


def outlives(host, folder, *requests):
    server = armed_server(host, folder)
    assert server.serves(b"GET 0")
    for request in requests:
        server.serves(request)
    with suppress(ConnectionError):
        if server.serves(b"GET 0"):
            return True
    assert server.process.wait() == 86
    return False


@open_bug("undo-132")
def case():
    folder = command_server("items", SOURCE, MAIN.replace("int client =", "client ="))
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"GET 1")
    assert outlives(fleet.hosts[-1], folder, b"GET 1")
    assert outlives(fleet.hosts[-3], folder, b"MAP it", b"GET 1")
    expect(outlives(fleet.hosts[-2], folder, b"GET 75"), "it outlives an attack whose reply needs only a part")
