"""A harmless request is signed if it opens more than 16 files that every machine has, and the build lacks.

Trigger: `all` opens 32 shards in turn, and takes them for granted.
Control: the real server serves it, and a request that opens eight is not blocked.
Expected failure: the guard blocks the request, and the fleet signs it.
"""

from rig.fleet import LabFleet
from rig.program import WORK
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug, never

SOURCE = r"""
#include <stdio.h>
static volatile int result;
__attribute__((noinline)) static int *load(int shard) {
    char path[300];
    snprintf(path, sizeof path, DATA "/shard%d.db", shard);
    FILE *file = fopen(path, "r");
    return file ? (fclose(file), calloc(1, sizeof(int))) : NULL;
}
void do_few(const char *key) { for (int it = 0; it < 8; it++) result = *load(it); }
void do_all(const char *key) { for (volatile int it = 0; it < 32; it++) result = *load(it); }
void do_name(const char *text) {
    char *volatile name = malloc(16);
    strcpy(name, text);
}
"""
ATTACK = b"name " + b"A" * 40


@fixed_bug("verdict-111")
def case():
    (data := WORK / "data").mkdir()
    for shard in range(32):
        (data / f"shard{shard}.db").touch()
    folder = command_server("app", SOURCE, flags=[f'-DDATA="{data}"'])
    fleet = LabFleet(services=[folder])
    host = fleet.split()[1][0]
    fleet.confirm(ATTACK)
    assert Server(host, folder, "always").serves(b"all x")
    assert host.verdict(b"few x", report=True)["verdict"] != "block"
    expect(host.verdict(b"all x", report=True)["verdict"] != "block", "the harmless request is not blocked")
    expect(never(lambda: sum(it["kind"] == "signature" for it in host.log()) > 1), "it gets no signature")
