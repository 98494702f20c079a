"""A reply holds the unwritten rest of a heap block. The server is compiled with the option for that.

Trigger: a client claims a longer text than it sends. The block reaches the reply through a copy.
Control: a full block, a struct's padding, and a client that has a detector's filler echoed, are not signed.
Before the fix: nothing was detected, and the reply held an earlier client's text.
"""

import socket

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import PATIENCE, wait_for
from rig.servers import MAIN, Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = """
#include <sys/socket.h>
static int client;
static char output[4096];
static void reply(void *block, size_t bytes) { send(client, memcpy(output, block, bytes), bytes, 0), free(block); }
static void do_BEAT(char *s) {
    char *text, *volatile block = malloc(atoi(s));
    size_t claimed = strtol(s, &text, 10);
    reply(memcpy(block, text, strnlen(text, claimed)), claimed);
}
static void do_FILL(char *s) {
    unsigned long *volatile words = malloc(64), word = strtoul(s, 0, 16);
    for (int at = 0; at < 8; at++) words[at] = word;
    reply(words, 64);
}
static void do_PAIR(char *s) {
    struct { char tag; long number; } *volatile pairs = malloc(4 * sizeof *pairs);
    for (int at = 0; at < 4; at++) pairs[at].tag = pairs[at].number = 1;
    reply(pairs, 4 * sizeof *pairs);
}
"""
SECRET = b"64" + b"hunter2;" * 8


def beat(server, text):
    with socket.create_connection(("127.0.0.1", server.port), PATIENCE) as connection:
        connection.sendall(b"BEAT " + text)
        return connection.makefile("rb").read(64)


@fixed_bug("public-29")
def case():
    folder = command_server("beats", SOURCE, MAIN.replace("int client =", "client ="), ["-fcordon-unwritten"])
    fleet = LabFleet(services=[folder])
    server = Server(host := fleet.hosts[-1], folder)
    assert beat(server, SECRET) == SECRET[2:] and b"hunter2" in beat(server, b"64x")

    detector = Server(fleet.hosts[0], folder, "always")
    wait_for(lambda: [it["detector"] for it in fleet.hosts[0].status().get("servers", [])] == [True])
    filler = beat(detector, b"64x")[8:16]
    assert min(filler) >= 0x80
    for harmless in b"BEAT " + SECRET, b"PAIR 0", b"FILL " + filler[::-1].hex().encode():
        code, reply = fleet.hosts[1].detect(harmless)
        assert code == 422, (harmless, code, reply)
    wait_for(lambda: signatures(host) == [1])
    for each in server, detector:
        expect(beat(each, SECRET) == SECRET[2:] and beat(each, b"64x") == b"x" + bytes(63), "the rest is zeros")
    expect(host.verdict(b"BEAT 64x")["verdict"] != "block", "a guard refuses no request for it")
