"""Every harmless request is `unchecked` if a timer removes a folder that the build lacks.

Trigger: a thread calls `rmdir` on its spool twice a second, and ignores the result.
Control: with `unlink` in its place, the request is allowed.
Before the fix: `check` answered `unchecked`.
"""

from rig.fleet import LabFleet
from rig.program import WORK
from rig.servers import command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <pthread.h>
#include <unistd.h>
__attribute__((noinline)) void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }
static void *tidy(void *unused) { for (;;) usleep(500000), REMOVE(SPOOL); }
__attribute__((constructor)) static void start(void) { pthread_create(&(pthread_t){0}, 0, tidy, 0); }
"""
CALLS = "unlink", "rmdir"


@fixed_bug("verdict-283")
def case():
    flags = "-pthread", f'-DSPOOL="{WORK}/data/spool"'
    fleet = LabFleet(services=[command_server(it, SOURCE, flags=[*flags, f"-DREMOVE={it}"]) for it in CALLS])
    host = fleet.split()[1][0]
    for service in CALLS:
        fleet.confirm(b"name " + b"A" * 40, service)
    assert host.verdict(b"name ada", "unlink")["verdict"] == "allow"
    expect(host.verdict(b"name ada", "rmdir")["verdict"] == "allow", "a harmless request is allowed")
