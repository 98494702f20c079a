"""A rewind frees what an unchecked library has kept, if its header calls the function `const` or `pure`.

Trigger: an attack is the first to call such a function, which makes its cache then, as GLib's `g_strerror` does.
Control: the declaration lacks the attribute, and a note that is stored after the attack stays intact.
Expected failure: the note gets the cache's memory, and the library's next call overwrites it.
"""

import subprocess

from rig.fleet import LabFleet
from rig.program import WORK
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

LIBRARY = r"""
#include <stdlib.h>
int square(int number) {
    static int *cache;
    if (!cache) cache = calloc(16, sizeof *cache);
    return cache[number] = number * number;
}
"""
SOURCE = r"""
__attribute__((ATTRIBUTE)) int square(int);
static char *note;
static void do_PUT(char *s) { note = strncpy(calloc(64, 1), s, 63); }
static void do_HAS(char *s) { if (strcmp(note, s)) exit(0); }
__attribute__((noinline)) static void do_NAME(char *s) {
    char name[16];
    sink = square(*s - '0' & 15);
    sink = strspn(strcpy(name, s), "abc"); /* The planted bug. */
}
"""
EXPLOIT = b"NAME 1" + b"x" * 200


def keeps_note(fleet, host, folder):
    host.service = folder.name
    fleet.confirm(EXPLOIT, folder.name)
    server = armed_server(host, folder)
    assert not server.serves(EXPLOIT)
    assert all(map(server.serves, [b"PUT green and blue", b"HAS green and blue", b"NAME 2"]))
    is_intact = server.serves(b"HAS green and blue")
    assert is_intact or server.process.wait() == 0
    return is_intact


@fixed_bug("clients-130")
def case():
    library = WORK / "libsquare.so"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", library], input=LIBRARY, text=True, check=True)
    control, trigger = (command_server(it, SOURCE, flags=[f"-DATTRIBUTE={it}", library]) for it in ("nothrow", "const"))
    fleet = LabFleet(services=[control, trigger])
    assert keeps_note(fleet, fleet.hosts[-1], control)
    expect(keeps_note(fleet, fleet.hosts[-2], trigger), "the acknowledged note stays intact")
