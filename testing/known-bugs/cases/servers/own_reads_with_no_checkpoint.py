"""A request is never undone if the program read it through a pointer to `read`, or with an `_unlocked` call.

Trigger: such a request trips a confirmed null pointer.
Control: a server that calls `read` directly outlives the attack.
Expected failure: the worker ends.
"""

from contextlib import suppress

from rig.fleet import LabFleet
from rig.servers import MAIN, armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <unistd.h>
struct { ssize_t (*read)(int, void *, size_t); } transport = {read};
static long next_line(int client, char *line, int capacity) {
    FILE *stream = fdopen(client, "r");
    return fgets_unlocked(line, capacity, stream) ? strlen(line) : 0;
}
long first, *items[2] = {&first};
static void do_GET(char *s) { sink = *items[*s == '1']; /* The planted bug. */ }
"""
READS = {"direct": "read(", "pointer": "transport.read(", "unlocked": "next_line("}
EXPLOIT = b"GET 1\n"


def outlives_attack(fleet, host, folder):
    host.service = folder.name
    fleet.confirm(EXPLOIT, folder.name)
    server = armed_server(host, folder)
    assert server.serves(b"GET 0\n") and not server.serves(EXPLOIT)
    with suppress(ConnectionError):
        if server.serves(b"GET 0\n"):
            return True
    assert server.process.wait() == 86
    return False


@fixed_bug("clients-134")
def case():
    control, *triggers = (command_server(name, SOURCE, MAIN.replace("read(", call)) for name, call in READS.items())
    fleet = LabFleet(services=[control, *triggers])
    assert outlives_attack(fleet, fleet.hosts[-1], control)
    for host, folder in zip(fleet.hosts, triggers, strict=False):
        expect(outlives_attack(fleet, host, folder), f"the server `{folder.name}` outlives the attack")
