"""A copy runs from a struct's array into its next field. The server is compiled with the option for that.

Trigger: `memcpy` and `strcpy`, with lengths that stay inside the struct.
Control: a copy that fits, one into a last array that is longer than its type, one of a fixed length, and `memset`.
Before the fix: nothing was detected, and the flag in the next field was set.
"""

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = """
#include <unistd.h>
struct session { char option[8], name[8]; long is_trusted; char data[4096]; } one, *volatile session = &one;
struct message { int length; char text[4]; } *volatile message;
struct __attribute__((aligned(64))) line { int length; char text[4]; } *volatile line;
static void do_OPEN(char *s) { memcpy(session->option, s, strlen(s)); }
static void do_NAME(char *s) { strcpy(&session->name[0], s); }
static void do_AUDIT(char *s) { if (session->is_trusted) _exit(1); }
static void do_MEANT(char *s) {
    message = malloc(100), line = aligned_alloc(64, 128);
    strcpy(message->text, s), memcpy(line->text, s, strlen(s));
    memcpy(session->option, s, 16), memset(session->option, 0, strlen(s));
}
"""
HARMLESS = [b"OPEN 12345678", b"NAME 1234567", b"MEANT " + b"x" * 20, b"AUDIT 0"]


@fixed_bug("public-30")
def case():
    fleet = LabFleet(services=[folder := command_server("fields", SOURCE, flags=["-fcordon-fields"])])
    assert all(fleet.hosts[0].detect(request)[0] == 422 for request in HARMLESS)
    for attack in b"OPEN " + b"x" * 24, b"NAME " + b"x" * 12:
        fleet.confirm(attack)
    server = Server(host := fleet.hosts[-1], folder)
    wait_for(lambda: signatures(host) == [2])
    for attack in b"OPEN 123456789", b"OPEN " + b"y" * 255, b"NAME 12345678", b"NAME 123456789":
        expect(not server.serves(attack) and all(map(server.serves, HARMLESS)), f"{attack[:16]} is undone")
