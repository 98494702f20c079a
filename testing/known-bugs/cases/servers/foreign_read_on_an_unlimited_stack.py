"""A library has its own `readv`. A server with a second thread reads each update straight into its record.

Trigger: the stack has no limit, as after `ulimit -s unlimited`, and an update on the first thread is rewound.
Control: the record is intact if the stack has a limit.
Before the fix: the record begins with zeros.
"""

import subprocess

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import WORK, wait_for
from rig.servers import MAIN, Server, command_server
from rig.verdict import expect, fixed_bug

LIBRARY = """
#define _GNU_SOURCE
#include <dlfcn.h>
long readv(int from, void *parts, int count) { return ((long (*)())dlsym(RTLD_NEXT, "readv"))(from, parts, count); }
"""
SOURCE = """
#include <pthread.h>
long first, *items[2] = {&first};
static void do_GET(char *s) { sink = *items[*s == '1']; } /* The planted bug. */
static void *nothing(void *unused) { return unused; }
static void use_a_thread(void) { pthread_t thread; pthread_create(&thread, 0, nothing, 0), pthread_join(thread, 0); }
"""
# A request of one byte replaces only the record's first.
RECORD = MAIN.replace('"ok"', 'strcmp(request, "GET 0") ? "no" : "ok"').replace("for (;;)", "for (use_a_thread();;)")


def keeps_record(host, folder, stack):
    server = Server(host, folder, prefix=["prlimit", f"--stack={stack}:"])
    wait_for(lambda: signatures(host) == [1])
    assert server.serves(b"GET 0") and server.serves(b"G") and not server.serves(b"GET 1")
    return server.serves(b"G")


@fixed_bug("undo-450")
def case():
    (WORK / "shim.c").write_text(LIBRARY)
    subprocess.run(["clang-19", "-shared", "-fPIC", "shim.c", "-o", "shim.so"], cwd=WORK, check=True)
    folder = command_server("records", SOURCE, RECORD, ["-Wl,--no-as-needed", WORK / "shim.so"])
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"GET 1")
    assert keeps_record(fleet.hosts[0], folder, 8 << 20)
    expect(keeps_record(fleet.hosts[1], folder, "unlimited"), "the record is as it was before the attack")
