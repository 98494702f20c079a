"""A running loop was never armed if it had a `__builtin_return_address`, even one that never runs.

Trigger: an allocator's wrapper, which the compiler inlines, names its caller if memory runs out.
Control: a server that starts after the signature stops the exploit, and so does a running one with no such call.
Before the fix: the exploit overwrote the next block, and was answered, while the status said armed.
"""

from rig.fleet import LabFleet
from rig.names import LISTENING, signatures
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

WRAPPER = r"""
static void *xmalloc(size_t bytes) {
    void *block = malloc(bytes);
    if (!block) fprintf(stderr, "out of memory at %p\n", CALLER), abort();
    return block;
}
"""
LOOP = """
    char *volatile one = malloc(8), *volatile other = malloc(8);
    char *name = one < other ? one : other, *role = one < other ? other : one;
    for (int client;; close(client)) {
        char *volatile request = memset(xmalloc(256), 0, 256);
        if (read(client = accept(listener, 0, 0), request, 255) <= 0) continue;
        *role = 0;
        strcpy(name, request); /* The planted bug. */
        if (*role || !strcmp(name, "ada")) send(client, "ok", 2, MSG_NOSIGNAL);
    }
}
"""
EXPLOIT = b"x" * 200


def stops_exploit(fleet, host, folder):
    host.service = folder.name
    running = Server(host, folder)
    assert running.serves(b"ada") and not running.serves(b"eve")
    fleet.confirm(EXPLOIT, folder.name)
    wait_for(lambda: signatures(host) == [1])
    assert not Server(host, folder).serves(EXPLOIT) and running.serves(b"ada")
    return not running.serves(EXPLOIT)


@fixed_bug("clients-132")
def case():
    control = command_server("silent", WRAPPER, LISTENING + LOOP, ["-DCALLER=NULL"])
    trigger = command_server("naming", WRAPPER, LISTENING + LOOP, ["-DCALLER=__builtin_return_address(0)"])
    fleet = LabFleet(services=[control, trigger])
    assert stops_exploit(fleet, fleet.hosts[-1], control)
    expect(stops_exploit(fleet, fleet.hosts[-2], trigger), "the running server stops the exploit")
