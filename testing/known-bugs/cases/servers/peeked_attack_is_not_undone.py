"""An attack is not undone if the server peeks at it, and then discards those bytes without testing that call's result.

Trigger: such a request trips a confirmed null pointer.
Control: a server that tests the result outlives the attack.
Expected failure: the worker ends.
"""

from contextlib import suppress

from rig.fleet import LabFleet
from rig.servers import MAIN, armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <sys/socket.h>
static long take(int client, void *buffer, size_t capacity) {
    long length = recv(client, buffer, capacity, MSG_PEEK);
    if (length <= 0) return length;
    long taken = recv(client, buffer, length, 0); /* The bytes are queued, so the kernel gives them. */
    return RESULT;
}
long first, *items[2] = {&first};
static void do_GET(char *s) { sink = *items[*s == '1']; /* The planted bug. */ }
"""
PEEKING = MAIN.replace("read(", "take(")
EXPLOIT = b"GET 1"


def outlives_attack(fleet, host, folder):
    host.service = folder.name
    fleet.confirm(EXPLOIT, folder.name)
    server = armed_server(host, folder)
    assert server.serves(b"GET 0") and not server.serves(EXPLOIT)
    with suppress(ConnectionError):
        if server.serves(b"GET 0"):
            return True
    assert server.process.wait() == 86
    return False


@fixed_bug("clients-135")
def case():
    control, trigger = (command_server(it, SOURCE, PEEKING, [f"-DRESULT={it}"]) for it in ("taken", "length"))
    fleet = LabFleet(services=[control, trigger])
    assert outlives_attack(fleet, fleet.hosts[-1], control)
    expect(outlives_attack(fleet, fleet.hosts[-2], trigger), "the server outlives the attack")
