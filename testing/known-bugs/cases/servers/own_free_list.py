"""A server has a free list, and a pool whose blocks have headers. The functions that take blocks back are listed.

Trigger: a write to a session that is on the free list, a second free of one, and an overrun of a resized block.
Control: blocks are freed, resized and used again, by a dormant server and across arming, and keep their fields.
Before the fix: no function that frees one block could be listed, so the write reached the session's next owner.
"""

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = """
#include <unistd.h>
#define APART __attribute__((noinline))
struct session { struct session *next; long uses, is_expired; } *spare, *timed, *lasting;
APART struct session *session_get(void) {
    struct session *it = spare ? spare : calloc(1, sizeof *it);
    if (spare) spare = spare->next;
    return it;
}
APART void session_put(struct session *it) { it->next = spare, spare = it; }
static void do_EXPIRE(char *s) {
    session_put(timed = session_get());
    struct session *volatile next = session_get();
    (*s == '1' ? timed : next)->is_expired = 1;
    next->is_expired = 0, session_put(next);
}
static void do_TWICE(char *s) {
    struct session *volatile it = session_get();
    session_put(it);
    if (*s == '1') session_put(it);
}
static void do_REUSE(char *s) {
    static long uses;
    struct session *volatile it = session_get();
    if (it->uses++ != uses++ || it->is_expired) _exit(1);
    session_put(it);
}

static char arena[1 << 16], *top = arena, *volatile old;
APART void *carve(size_t bytes) {
    size_t *header = (size_t *)top;
    top += 16 + (bytes + 15) / 16 * 16;
    return header[0] = bytes, header + 2;
}
APART size_t size_of(void *block) { return ((size_t *)block)[-2]; }
APART void *resize(void *block, size_t bytes) {
    if ((char *)block < arena || (char *)block > top) _exit(1);
    return memcpy(carve(bytes), block, size_of(block));
}
static void do_GROW(char *s) {
    if (!old) old = strcpy(carve(5), "kept");
    old = resize(old, size_of(old) + 1);
    if (strcmp(old, "kept")) _exit(1);
    old[size_of(old) - (*s != '1')] = 0;
}
"""
ALLOCATORS = """allocators = [
    { function = "session_get", bytes = 24 }, { function = "session_put", frees = 1 },
    { function = "carve", size = 1 }, { function = "size_of", takes = 1 }, { function = "resize", takes = 1, size = 2 },
]
"""
HARMLESS = [b"REUSE 0", b"EXPIRE 0", b"GROW 0", b"TWICE 0"] * 3


@fixed_bug("public-31")
def case():
    fleet = LabFleet(services=[folder := command_server("sessions", SOURCE, settings=ALLOCATORS)])
    server = Server(host := fleet.hosts[-1], folder)
    assert all(map(server.serves, HARMLESS))
    assert all(fleet.hosts[0].detect(request)[0] == 422 for request in set(HARMLESS))
    attacks = [b"EXPIRE 1", b"TWICE 1", b"GROW 1"]
    for attack in attacks:
        fleet.confirm(attack)
    wait_for(lambda: signatures(host) == [3])
    for attack in attacks:
        expect(not server.serves(attack), f"{attack} is stopped")
        expect(all(map(server.serves, HARMLESS)), f"the pools are whole after {attack}")
