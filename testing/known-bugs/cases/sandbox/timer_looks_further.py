"""Every harmless request is `unchecked` if a timer looks at a second missing file once it has found a first.

Trigger: each second, a thread calls `stat` on one file, and on another if that exists.
Control: with a timer that always looks at both, a harmless request is allowed.
Expected failure: `check` answers `unchecked`.
"""

from rig.fleet import LabFleet
from rig.servers import MAIN, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>
static void *watch(void *unused) {
    for (struct stat status;; sleep(1))
        if (!stat("/srv/users", &status) || ALWAYS) stat("/srv/groups", &status);
}
void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }
"""


@fixed_bug("verdict-188")
def case():
    main = MAIN.replace("for (;;)", "pthread_create(&(pthread_t){0}, 0, watch, 0); for (;;)")
    fleet = LabFleet(services=[command_server(f"app{it}", SOURCE, main, [f"-DALWAYS={it}"]) for it in (1, 0)])
    host = fleet.split()[1][0]
    for service in ("app1", "app0"):
        fleet.confirm(b"name " + b"A" * 40, service)
    assert host.verdict(b"name ada", "app1")["verdict"] == "allow"
    expect(host.verdict(b"name ada", "app0")["verdict"] == "allow", "the harmless request is allowed")
