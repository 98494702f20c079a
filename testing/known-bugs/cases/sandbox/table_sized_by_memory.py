"""A harmless request is `unchecked` if it makes a table whose size follows the machine's memory.

Trigger: the first `find` reads `/proc/meminfo`, and fills a table that takes a thousandth of the memory.
Control: the real server answers it, and a request that only reads the figure is allowed.
Expected failure: `check` answers `unchecked`.
"""

from rig.fleet import LabFleet
from rig.servers import Server, command_server
from rig.verdict import expect, open_bug

SOURCE = r"""
__attribute__((noinline)) void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }
static long kilobytes(void) {
    long total = 1 << 20;
    FILE *file = fopen("/proc/meminfo", "r");
    if (file) fscanf(file, "MemTotal: %ld", &total), fclose(file);
    return total;
}
void do_status(const char *text) { sink = kilobytes(); }
void do_find(const char *text) {
    static char *volatile table;
    if (!table && (table = malloc(kilobytes()))) memset(table, -1, kilobytes());
}
"""


@open_bug("verdict-190")
def case():
    folder = command_server("app", SOURCE)
    fleet = LabFleet(services=[folder])
    host = fleet.split()[1][0]
    assert Server(host, folder).serves(b"find ada")
    fleet.confirm(b"name " + b"A" * 40)
    assert host.verdict(b"status ada")["verdict"] == "allow"
    expect(host.verdict(b"find ada")["verdict"] == "allow", "the harmless request is allowed")
