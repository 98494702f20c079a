"""An overrun of a few bytes comes in the same read as a request that has been answered.

Trigger: that answer has a new block's address as a handle, or the processor's time stamp.
Control: the worker lives if the answer has a counter, or if the overrun comes in a read of its own.
Expected failure: the request is run again, answers otherwise, and the worker ends.
"""

import socket
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import PATIENCE, wait_for
from rig.servers import MAIN, Server, command_server
from rig.verdict import expect, open_bug

SOURCE = r"""
long number;
static void do_COUNT(char *s) { number++; }
static void do_HANDLE(char *s) { number = (long)malloc(40); }
static void do_STAMP(char *s) { __asm__ volatile("rdtsc" : "=a"(number) : : "rdx"); }
/* The planted bug. */
__attribute__((noinline)) static void do_NAME(char *s) { char name[8]; sink = *(volatile char *)strcpy(name, s); }
"""
ONE_REQUEST = """LLVMFuzzerTestOneInput(request, length);
            send(client, "ok", 2, MSG_NOSIGNAL);"""
LINES = r"""for (uint8_t *line = request, *end; (end = memchr(line, '\n', request + length - line)); line = end + 1)
                LLVMFuzzerTestOneInput(line, end - line), send(client, &number, sizeof number, MSG_NOSIGNAL);"""
ATTACK = b"NAME " + b"!" * 20 + b"\n"


def is_answered(server, request):
    with suppress(OSError), socket.create_connection(("127.0.0.1", server.port), PATIENCE) as client:
        client.sendall(request)
        return bool(client.recv(8))
    return False


def lives(host, folder, detect, request):
    server = Server(host, folder, detect)
    wait_for(lambda: any(it["pid"] == server.process.pid and it["signatures"] for it in host.status()["servers"]))
    assert is_answered(server, request) and not is_answered(server, ATTACK)
    assert is_answered(server, request + ATTACK)
    return is_answered(server, request)


@open_bug("undo-380")
def case():
    assert ONE_REQUEST in MAIN
    folder = command_server("tickets", SOURCE, MAIN.replace(ONE_REQUEST, LINES))
    fleet = LabFleet(services=[folder])
    fleet.confirm(ATTACK)
    host = fleet.hosts[-1]
    assert lives(host, folder, "never", b"COUNT it\n") and lives(host, folder, "always", b"COUNT it\n")
    expect(lives(host, folder, "always", b"HANDLE it\n"), "a detector lives after an answer with an address")
    expect(lives(host, folder, "never", b"STAMP it\n"), "a server lives after an answer with a time stamp")
