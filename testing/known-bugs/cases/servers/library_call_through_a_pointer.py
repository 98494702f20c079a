"""A variant overran a signature's own object if a pointer to `memcpy` made the copy.

Trigger: the server has the C library's function in a table.
Control: the same variant is stopped if another place calls `memcpy` directly.
Before the fix: the variant wrote past the block, and was answered.
"""

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
struct { void *(*copy)(void *, const void *, size_t); } codec = {memcpy};
__attribute__((noinline)) static char *new_name(void) { return (char *)(sink = (long)malloc(8)); }
static void do_NAME(char *s) { strcpy(new_name(), s); /* The planted bug. */ }
static void do_DIRECT(char *s) { memcpy(new_name(), s, strlen(s)); }
static void do_TABLE(char *s) { codec.copy(new_name(), s, strlen(s)); }
"""
LONG = b"x" * 200


@fixed_bug("clients-140")
def case():
    fleet = LabFleet(services=[folder := command_server("codec", SOURCE)])
    fleet.confirm(b"NAME " + LONG)
    server = armed_server(fleet.hosts[-1], folder)
    assert not server.serves(b"DIRECT " + LONG) and server.serves(b"TABLE ada")
    expect(not server.serves(b"TABLE " + LONG), "the variant is stopped")
