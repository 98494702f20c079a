"""A harmless request is `unchecked` because start-up has read the figure for memory.

Trigger: the request counts in a table that start-up sized by that figure and left untouched.
Control: it is allowed if the figure is a constant, and so is one that names a new thread in either server.
Expected failure: `check` answers `unchecked`.
"""

from rig.fleet import LabFleet
from rig.servers import command_server
from rig.verdict import expect, open_bug

SOURCE = r"""
#include <pthread.h>
#include <unistd.h>
__attribute__((noinline)) void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }
static long slots, *counts;
__attribute__((constructor)) static void start(void) { counts = calloc(slots = 64 * PAGES, sizeof *counts); }
void do_count(const char *text) { sink = counts[*text * 1000003L % slots]++; }
static pthread_mutex_t gate = PTHREAD_MUTEX_INITIALIZER;
static void *work(void *job) { pthread_mutex_lock(&gate), pthread_mutex_unlock(&gate); return job; }
void do_job(const char *text) {
    pthread_t worker;
    pthread_mutex_lock(&gate);
    pthread_create(&worker, 0, work, 0);
    pthread_setname_np(worker, "worker");
    pthread_mutex_unlock(&gate);
    pthread_join(worker, 0);
}
"""
FIGURES = {"fixed": "1048576L", "asks": "sysconf(_SC_PHYS_PAGES)"}


@open_bug("verdict-282")
def case():
    folders = [command_server(name, SOURCE, flags=["-pthread", f"-DPAGES={it}"]) for name, it in FIGURES.items()]
    fleet = LabFleet(services=folders)
    host = fleet.split()[1][0]
    for service in FIGURES:
        fleet.confirm(b"name " + b"A" * 40, service)
        assert host.verdict(b"name ada", service)["verdict"] == "allow"
    assert all(host.verdict(b"job ada", service)["verdict"] == "allow" for service in FIGURES)
    assert host.verdict(b"count ada", "fixed")["verdict"] == "allow"
    expect(host.verdict(b"count ada", "asks")["verdict"] == "allow", "count ada is allowed")
