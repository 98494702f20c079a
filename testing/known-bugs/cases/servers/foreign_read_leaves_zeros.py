"""A library has its own `readv`, which only passes the call on. The server reads each update straight into its record.

Trigger: an update follows a null pointer, and is rewound.
Control: the record is intact if the server lacks that library.
Before the fix: the record began with zeros.
"""

import subprocess

from rig.fleet import LabFleet
from rig.program import WORK
from rig.servers import MAIN, armed_server, command_server
from rig.verdict import expect, fixed_bug

LIBRARY = """
#define _GNU_SOURCE
#include <dlfcn.h>
long readv(int from, void *parts, int count) { return ((long (*)())dlsym(RTLD_NEXT, "readv"))(from, parts, count); }
"""
SOURCE = """
long first, *items[2] = {&first};
static void do_GET(char *s) { sink = *items[*s == '1']; } /* The planted bug. */
"""
# A request of one byte replaces only the record's first.
RECORD = MAIN.replace('"ok"', 'strcmp(request, "GET 0") ? "no" : "ok"')


def keeps_record(host, folder):
    server = armed_server(host, folder)
    assert server.serves(b"GET 0") and server.serves(b"G") and not server.serves(b"GET 1")
    return server.serves(b"G")


@fixed_bug("undo-401")
def case():
    (WORK / "shim.c").write_text(LIBRARY)
    subprocess.run(["clang-19", "-shared", "-fPIC", "shim.c", "-o", "shim.so"], cwd=WORK, check=True)
    linked = ["-Wl,--no-as-needed", WORK / "shim.so"]
    folders = [command_server("plain", SOURCE, RECORD), command_server("shimmed", SOURCE, RECORD, linked)]
    fleet = LabFleet(services=folders)
    for host, folder in zip(fleet.hosts, folders, strict=False):
        host.service = folder.name
        fleet.confirm(b"GET 1", folder.name)
    assert keeps_record(fleet.hosts[0], folders[0])
    expect(keeps_record(fleet.hosts[1], folders[1]), "the record is as it was before the attack")
