"""A harmless request is `unchecked` if the server names the thread that it starts for it.

Trigger: `pthread_setname_np` on another thread, for which the C library opens a file in `/proc/self/task`.
Control: a request whose thread has no name is allowed.
Expected failure: `check` answers `unchecked`.
"""

from rig.fleet import LabFleet
from rig.servers import command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <pthread.h>
#include <unistd.h>
static void *work(void *unused) { return usleep(1000), NULL; }
void do_start(const char *name) {
    pthread_t thread;
    pthread_create(&thread, 0, work, 0);
    if (*name) pthread_setname_np(thread, name);
    pthread_join(thread, 0);
}
void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }
"""


@fixed_bug("verdict-184")
def case():
    fleet = LabFleet(services=[command_server("app", SOURCE)])
    host = fleet.split()[1][0]
    fleet.confirm(b"name " + b"A" * 40)
    assert host.verdict(b"start ")["verdict"] == "allow"
    expect(host.verdict(b"start worker")["verdict"] == "allow", "the harmless request is allowed")
