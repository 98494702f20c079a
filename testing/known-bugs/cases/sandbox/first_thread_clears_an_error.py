"""A correct server uses a null pointer only if its first thread makes `dlerror` forget, as it never does on Linux.

Trigger: it fails to find a symbol, makes a thread, and then reads the error.
Control: the live server answers, and a request that makes no thread is no exploit.
Before the fix: the request was taken for an exploit.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <dlfcn.h>
#include <pthread.h>
static void *idle(void *unused) { return unused; }
static void do_load(char *s) {
    pthread_t thread;
    if (dlsym(0, "absent")) return;
    if (*s == '1') pthread_create(&thread, 0, idle, 0), pthread_join(thread, 0);
    sink = *dlerror();
}
"""


def is_taken(host, request):
    return wait_for(lambda: (code := host.detect(request)[0]) not in (0, 429, 503) and code) != 422


@fixed_bug("verdict-420")
def case():
    folder = command_server("loader", SOURCE)
    host = LabFleet(services=[folder]).hosts[-1]
    assert Server(host, folder).serves(b"load 1") and not is_taken(host, b"load 0")
    expect(not is_taken(host, b"load 1"), "the request is no exploit")
