"""A server has its own `malloc`, from which `regexec` takes the states that it adds to an expression.

Trigger: an attack allocates, matches a new text and overruns an array. Later requests allocate too.
Control: each text matches before the attack.
Before the fix: the rewind gave the states' memory to those requests, and legitimate texts no longer matched.
"""

from rig.fleet import LabFleet
from rig.servers import MAIN, armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <regex.h>
static _Alignas(16) char arena[1 << 24];
static size_t used;
__attribute__((noinline)) void *malloc(size_t bytes) {
    size_t *block = (size_t *)(arena + used);
    used += 16 + ((*block = bytes) + 15 & -16);
    return block + 2;
}
void free(void *block) {}
void *calloc(size_t count, size_t size) {
    void *volatile block = malloc(count * size);
    return memset(block, 0, count * size);
}
void *realloc(void *old, size_t bytes) {
    size_t kept = old ? ((size_t *)old)[-2] : 0;
    return memcpy(malloc(bytes), old, kept < bytes ? kept : bytes);
}
static regex_t expression;
static int differs;
void *volatile note;
__attribute__((constructor)) static void start(void) { regcomp(&expression, "^(ab|cd)+e", REG_EXTENDED); }
__attribute__((noinline)) static void greet(char *s) { char name[8]; sink = *(volatile char *)strcpy(name, s); }
static void do_FIND(char *s) { note = malloc(8), differs = regexec(&expression, s, 0, 0, 0), greet(s); }
static void do_NOTE(char *s) { note = malloc(1 << 16), memset(note, 0, 1 << 16); }
"""
ATTACK = b"FIND cdcde" + b"!" * 20


@fixed_bug("undo-403")
def case():
    folder = command_server("finder", SOURCE, MAIN.replace('"ok"', 'differs ? "no" : "ok"'))
    fleet = LabFleet(services=[folder])
    fleet.confirm(ATTACK)
    server = armed_server(fleet.hosts[-1], folder)
    assert server.serves(b"FIND abe") and not server.serves(ATTACK) and server.serves(b"NOTE x")
    expect(server.serves(b"FIND cdcde"), "a legitimate text still matches")
