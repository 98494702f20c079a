"""An armed server crashes if `strftime` is given a capacity that reaches past a mapping, though its text fits.

Trigger: a legitimate request stamps the last record of a page, with the whole page's size as the capacity.
Control: the server does so while dormant, and stamps the first record while armed.
Expected failure: an unrelated signature makes that request crash it.
"""

from rig.fleet import LabFleet
from rig.names import NAME, SOURCE, signatures
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

STAMPS = r"""
#include <sys/mman.h>
static char *page;
__attribute__((constructor)) static void map(void) {
    page = mmap(0, 8192, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    mprotect(page, 4096, PROT_READ | PROT_WRITE);
}
static void do_STAMP(char *s) { strftime(page + 64 * (atoi(s) & 63), 4096, "%H:%M", &(struct tm){0}); }
"""


@fixed_bug("clients-139")
def case():
    fleet = LabFleet(services=[folder := command_server("stamps", SOURCE + STAMPS)])
    server = Server(host := fleet.hosts[-1], folder)
    assert server.serves(b"STAMP 63")
    fleet.confirm(NAME)
    wait_for(lambda: signatures(host) == [1])
    assert server.serves(b"STAMP 0")
    expect(server.serves(b"STAMP 63"), "the armed server serves the request")
