"""A request that is read by a bare system call is never undone.

Trigger: a confirmed null pointer comes to an armed server that reads by `syscall(SYS_read, ...)`.
Control: with `fscanf(stdin, ...)` or `scanf`, the attacker is dropped, and the next client is served.
Expected failure: the worker ends.
"""

from contextlib import suppress

from rig.fleet import LabFleet
from rig.recordings import LOOP
from rig.servers import armed_server, command_server
from rig.verdict import expect, open_bug

SOURCE = r"""
#include <arpa/inet.h>
#include <sys/syscall.h>
#include <unistd.h>
long first, *items[2] = {&first};
static void serve(int client) {
    char word[64];
    dup2(client, 0), clearerr(stdin);
    while (READ > 0) sink = *items[*word == '1'] /* The planted bug. */, send(client, "ok", 2, MSG_NOSIGNAL);
    shutdown(client, SHUT_RDWR);
}
"""
WAYS = {
    "fscanf": 'fscanf(stdin, "%63s", word)',
    "scanf": 'scanf("%63s", word)',
    "syscall": "syscall(SYS_read, client, word, 63)",
}


def outlives_attack(fleet, host, folder):
    host.service = folder.name
    fleet.confirm(b"1\n", folder.name)
    server = armed_server(host, folder)
    assert server.serves(b"0\n") and not server.serves(b"1\n")
    with suppress(ConnectionError):
        if server.serves(b"0\n"):
            return True
    assert server.process.wait(120) == 86
    return False


@open_bug("undo-281")
def case():
    *controls, trigger = (command_server(name, "", SOURCE.replace("READ", it) + LOOP) for name, it in WAYS.items())
    fleet = LabFleet(services=[*controls, trigger])
    for host, folder in zip(fleet.hosts, controls, strict=False):
        assert outlives_attack(fleet, host, folder)
    expect(outlives_attack(fleet, fleet.hosts[-1], trigger), "a worker that reads by a bare system call goes on")
