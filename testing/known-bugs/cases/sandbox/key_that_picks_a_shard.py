"""A harmless request is signed if its key picks one of several files that every machine has, and the build lacks.

Trigger: `get KEY` opens one of four shards, by a hash of the key, and takes it for granted.
Control: the real server serves it, and a request that always opens the first shard is not blocked.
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
void do_first(const char *key) { result = *load(0); }
void do_get(const char *key) {
    unsigned hash = 0;
    while (*key) hash = hash * 31 + *key++;
    result = *load(hash % 4);
}
void do_name(const char *text) {
    char *volatile name = malloc(16);
    strcpy(name, text);
}
"""
ATTACK = b"name " + b"A" * 40


@fixed_bug("verdict-110")
def case():
    (data := WORK / "data").mkdir()
    for shard in range(4):
        (data / f"shard{shard}.db").touch()
    folder = command_server("app", SOURCE, flags=[f'-DDATA="{data}"'])
    fleet = LabFleet(services=[folder])
    host = fleet.split()[1][0]
    fleet.confirm(ATTACK)
    assert Server(host, folder, "always").serves(b"get customer")
    assert host.verdict(b"first customer", report=True)["verdict"] != "block"
    expect(host.verdict(b"get customer", report=True)["verdict"] != "block", "the harmless request is not blocked")
    expect(never(lambda: sum(it["kind"] == "signature" for it in host.log()) > 1), "it gets no signature")
