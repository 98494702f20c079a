"""The figures for memory that the C library gives are made up, like those in `/proc/meminfo`.

Trigger: a confirmed exploit is turned away unless `sysinfo` or `sysconf` shows over 4 GiB.
Control: harmless requests are allowed, even where start-up fills a table whose size follows the figure.
Before the fix: `check` answers `allow`.
"""

from rig.fleet import LabFleet
from rig.servers import command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <sys/sysinfo.h>
#include <unistd.h>
__attribute__((noinline)) void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }
static long pages;
static char *volatile table;
__attribute__((constructor)) static void start(void) {
    pages = sysconf(_SC_PHYS_PAGES);
    memset(table = malloc(pages * SHARE), 1, pages * SHARE);
}
void do_early(const char *text) { if (pages > 1 << 20) do_name(text); }
void do_late(const char *text) {
    struct sysinfo machine;
    if (!sysinfo(&machine) && machine.totalram > 4L << 30) do_name(text);
}
"""
LONG = b"A" * 40


@fixed_bug("verdict-150")
def case():
    fleet = LabFleet(services=[command_server(f"app{it}", SOURCE, flags=[f"-DSHARE={it}"]) for it in (0, 8)])
    host = fleet.split()[1][0]
    for service in ("app0", "app8"):
        fleet.confirm(b"name " + LONG, service)
        assert [host.verdict(it, service)["verdict"] for it in (b"early ada", b"late ada")] == ["allow", "allow"]
    for command in (b"early ", b"late "):
        expect(host.verdict(command + LONG, "app0")["verdict"] != "allow", f"{command.decode()}is not allowed")
