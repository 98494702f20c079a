"""A request that finds a file and then renames it is judged wrongly, if the build lacks that file.

Trigger: `rotate` opens and renames a log, and takes both for granted. `claim` finds and renames a job, and overflows.
Control: the real server serves the first and stops the second. Without the renaming, neither verdict is wrong.
Expected failure: `check` allows the confirmed exploit, and the fleet signs the harmless request.
"""

from rig.fleet import LabFleet
from rig.program import WORK
from rig.servers import Server, command_server
from rig.verdict import expect, never, fixed_bug

SOURCE = r"""
#include <unistd.h>
__attribute__((noinline)) void do_name(const char *text) { char *volatile name = malloc(16); strcpy(name, text); }
__attribute__((noinline)) static int *load(int rotates) {
    return fopen(DATA "/log", "r") && !(rotates && rename(DATA "/log", DATA "/log.1")) ? calloc(1, sizeof(int)) : NULL;
}
void do_show(const char *text) { sink = *load(0); }
void do_rotate(const char *text) { sink = *load(1); }
void do_peek(const char *text) { if (!access(DATA "/job", F_OK)) do_name(text); }
void do_claim(const char *text) { if (!access(DATA "/job", F_OK) && !rename(DATA "/job", DATA "/mine")) do_name(text); }
"""
LONG = b"A" * 40


@fixed_bug("verdict-181")
def case():
    (data := WORK / "data").mkdir()
    (data / "log").touch()
    (data / "job").touch()
    folder = command_server("app", SOURCE, flags=[f'-DDATA="{data}"'])
    fleet = LabFleet(services=[folder])
    host = fleet.split()[1][0]
    fleet.confirm(b"name " + LONG)
    server = Server(host, folder, "always")
    assert server.serves(b"rotate !") and not server.serves(b"claim " + LONG)
    assert host.verdict(b"peek " + LONG)["verdict"] != "allow"
    assert host.verdict(b"show !", report=True)["verdict"] != "block"
    expect(host.verdict(b"claim " + LONG)["verdict"] != "allow", "the exploit is not allowed")
    expect(host.verdict(b"rotate !", report=True)["verdict"] != "block", "the harmless request is not blocked")
    expect(never(lambda: sum(it["kind"] == "signature" for it in host.log()) > 1), "it gets no signature")
