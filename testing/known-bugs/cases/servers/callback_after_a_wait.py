"""A request calls an unchecked library, whose callback allocates memory. Later it trips a signed overrun.

Trigger: the request has called `poll` first, as one does that asks a back end.
Control: the client is dropped if it has not.
Expected failure: the attack is answered.
"""

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, open_bug

SOURCE = r"""
#include <ftw.h>
#include <poll.h>
char *found;
static int visit(const char *path, const struct stat *status, int kind) { return found = strdup(path), 1; }
/* The planted bug. */
__attribute__((noinline)) static void greet(char *s) { char name[8]; sink = *(volatile char *)strcpy(name, s); }
static void do_LIST(char *s) { ftw(".", visit, 1), greet(s); }
static void do_WAIT(char *s) { poll(&(struct pollfd){1, POLLOUT}, 1, 0), do_LIST(s); }
"""


@open_bug("undo-421")
def case():
    folder = command_server("shelf", SOURCE)
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"LIST " + b"!" * 20)
    server = armed_server(fleet.hosts[-1], folder)
    assert server.serves(b"WAIT ada") and not server.serves(b"LIST " + b"!" * 20)
    expect(not server.serves(b"WAIT " + b"!" * 20), "the attack is not answered")
