"""A request calls an unchecked library, which calls back into the server. Later it trips a signed overrun.

Trigger: the callback allocates memory.
Control: the client is dropped if the callback does not.
Before the fix: the attack was answered.
"""

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <ftw.h>
static int keeps;
char *found;
static int visit(const char *path, const struct stat *status, int kind) {
    if (keeps) found = strdup(path);
    return 1;
}
/* The planted bug. */
__attribute__((noinline)) static void greet(char *s) { char name[8]; sink = *(volatile char *)strcpy(name, s); }
static void do_LOOK(char *s) { keeps = 0, ftw(".", visit, 1), greet(s); }
static void do_LIST(char *s) { keeps = 1, ftw(".", visit, 1), greet(s); }
"""


@fixed_bug("undo-382")
def case():
    folder = command_server("shelf", SOURCE)
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"LIST " + b"!" * 20)
    server = armed_server(fleet.hosts[-1], folder)
    assert server.serves(b"LIST ada") and not server.serves(b"LOOK " + b"!" * 20)
    expect(not server.serves(b"LIST " + b"!" * 20), "the attack is not answered")
