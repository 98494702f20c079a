"""An unchecked library writes past its caller's heap block.

Trigger: an overrun that ends in the block's padding, and one that passes it.
Control: a library that fills its block exactly, or frees it, or resizes it, is not signed.
Before the fix: nothing was detected.
"""

import subprocess

from rig.fleet import LabFleet
from rig.program import WORK
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

LIBRARY = """
#include <stdlib.h>
#include <string.h>
void pad(char *to, size_t bytes) { memset(to, '-', bytes), to[bytes] = 0; }
char *regrow(char *block, size_t bytes) { return memset(realloc(block, bytes), '-', bytes); }
void discard(char *block) { free(block); }
"""
SOURCE = """
void pad(char *, size_t), discard(char *);
char *regrow(char *, size_t);
static void do_PAD(char *s) { char *block = malloc(1024); pad(block, atoi(s)), sink = strlen(block), free(block); }
static void do_GROW(char *s) { discard(regrow(malloc(5000), 5010)); }
"""


@fixed_bug("public-28")
def case():
    (WORK / "part.c").write_text(LIBRARY)
    subprocess.run(["clang-19", "-shared", "-fPIC", "part.c", "-o", "part.so"], cwd=WORK, check=True)
    folder = command_server("padder", SOURCE, flags=[WORK / "part.so"])
    fleet = LabFleet(services=[folder])
    for harmless in b"PAD 1023", b"GROW 0":
        assert fleet.hosts[0].detect(harmless)[0] == 422
    fleet.confirm(b"PAD 1030")
    server = armed_server(fleet.hosts[-1], folder)
    for attack in b"PAD 1025", b"PAD 1100", b"PAD 1025":
        expect(not server.serves(attack) and server.serves(b"PAD 1023"), f"only the client of {attack} is dropped")
    expect(not server.serves(b"PAD 3000") and server.process.wait() == 86, "a worker whose heap is damaged ends")
