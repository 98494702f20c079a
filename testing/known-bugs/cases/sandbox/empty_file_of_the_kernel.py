"""A harmless request is never allowed if it reads a number from `/proc` and divides by it.

Trigger: the server does without `/proc/meminfo`, but expects a total in it if it is there.
Control: the real server serves the request, and another request is allowed.
Expected failure: `check` answers `unchecked`.
"""

from rig.fleet import LabFleet
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <stdio.h>
static volatile long result;
void do_memory(const char *text) {
    long total = 0, unused = 0;
    FILE *file = fopen("/proc/meminfo", "r");
    if (!file) return;
    fscanf(file, "MemTotal: %ld kB MemFree: %ld", &total, &unused), fclose(file);
    result = 100 * unused / total;
}
void do_name(const char *text) {
    char *volatile name = malloc(16);
    strcpy(name, text);
}
"""
ATTACK = b"name " + b"A" * 40


@fixed_bug("verdict-113")
def case():
    folder = command_server("app", SOURCE)
    fleet = LabFleet(services=[folder])
    host = fleet.split()[1][0]
    fleet.confirm(ATTACK)
    assert Server(host, folder, "always").serves(b"memory x")
    assert host.verdict(b"name ada")["verdict"] == "allow"
    expect(host.verdict(b"memory x")["verdict"] == "allow", "the harmless request is allowed")
