"""A harmless request is signed if it needs a field of `/proc/meminfo` that the build's made-up copy lacks.

Trigger: the server does without that file, but takes `Dirty:` for granted if the file is there.
Control: the real server serves the request, and one that needs `MemFree:` is not blocked.
Expected failure: the guard blocks the request, and the fleet signs it.
"""

from rig.fleet import LabFleet
from rig.servers import Server, command_server
from rig.verdict import expect, never, fixed_bug

SOURCE = r"""
static long kilobytes(const char *field) {
    char text[8192] = "";
    FILE *file = fopen("/proc/meminfo", "r");
    if (!file) return 0;
    fread(text, 1, sizeof text - 1, file);
    fclose(file);
    return atol(strstr(text, field) + strlen(field));
}
void do_free(const char *text) { sink = kilobytes("MemFree:"); }
void do_dirty(const char *text) { sink = kilobytes("Dirty:"); }
void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }
"""


@fixed_bug("verdict-180")
def case():
    folder = command_server("app", SOURCE)
    fleet = LabFleet(services=[folder])
    host = fleet.split()[1][0]
    fleet.confirm(b"name " + b"A" * 40)
    assert Server(host, folder, "always").serves(b"dirty pages")
    assert host.verdict(b"free pages", report=True)["verdict"] != "block"
    expect(host.verdict(b"dirty pages", report=True)["verdict"] != "block", "the harmless request is not blocked")
    expect(never(lambda: sum(it["kind"] == "signature" for it in host.log()) > 1), "it gets no signature")
