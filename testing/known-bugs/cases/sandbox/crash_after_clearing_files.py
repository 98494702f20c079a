"""A crash gets no signature if its request first deletes many files that the build lacks.

Trigger: before its null pointer, a request deletes numbered files until one is missing, or tries all of 256.
Control: the real server reaches the crash with both. With eight files, the crash is accepted.
Before the fix: each detection was refused.
"""

from rig.fleet import LabFleet
from rig.program import WORK, wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <unistd.h>
long first, *items[2] = {&first};
#define PLANTED_BUG sink = *items[*text == '1']
static int clear(int part) {
    char path[256];
    sprintf(path, DATA "/part.%d", part);
    return !unlink(path);
}
__attribute__((noinline)) void do_few(char *text) { for (int part = 0; part < 8; part++) clear(part); PLANTED_BUG; }
__attribute__((noinline)) void do_all(char *text) { for (int part = 0; part < 256; part++) clear(part); PLANTED_BUG; }
__attribute__((noinline)) void do_row(char *text) { for (int part = 0; clear(part); part++) {} PLANTED_BUG; }
"""


@fixed_bug("verdict-281")
def case():
    folder = command_server("app", SOURCE, flags=[f'-DDATA="{WORK}/data"'])
    host = LabFleet(services=[folder]).split()[1][0]
    assert wait_for(lambda: host.keeps(b"few 1"))
    for command in (b"row", b"all"):
        server = Server(host, folder)
        assert server.serves(command + b" 0") and not server.serves(command + b" 1")
        code = wait_for(lambda it=command: (code := host.detect(it + b" 1")[0]) not in (0, 429, 503) and code)
        expect(code in (200, 202), f"the crash in {command.decode()} is accepted")
