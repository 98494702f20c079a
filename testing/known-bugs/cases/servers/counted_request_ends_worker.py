"""A server that counts its requests with a relaxed addition ends at a confirmed null pointer.

Trigger: the counter is in a shared mapping after a fork, though nobody reads it. Or another thread reads it.
Control: with no fork and no reader, the server outlives the attack.
Expected failure: the worker ends.
"""

from contextlib import suppress

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, open_bug

SOURCE = r"""
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>
long own, *requests = &own, first, *items[2] = {&first};
static volatile long seen, has_reader;
static void *watch(void *unused) {
    for (;; usleep(1000)) seen = __atomic_load_n(requests, __ATOMIC_RELAXED);
}
static void do_START(char *s) {
    requests = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (*s == 'f' && !fork()) close(3), close(4), pause();
    if ((has_reader = *s == 'r')) pthread_create(&(pthread_t){0}, 0, watch, 0);
}
static void do_GET(char *s) {
    __atomic_add_fetch(requests, 1, __ATOMIC_RELAXED);
    while (has_reader && seen != __atomic_load_n(requests, __ATOMIC_RELAXED)) {} /* This settles the race. */
    sink = *items[*s == '1']; /* The planted bug. */
}
"""


def outlives_attack(host, folder, company):
    server = armed_server(host, folder)
    assert server.serves(b"START " + company) and server.serves(b"GET 0") and not server.serves(b"GET 1")
    with suppress(ConnectionError):
        if server.serves(b"GET 0"):
            return True
    assert server.process.wait() == 86
    return False


@open_bug("undo-133")
def case():
    folder = command_server("items", SOURCE)
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"GET 1")
    assert outlives_attack(fleet.hosts[-1], folder, b"alone")
    expect(outlives_attack(fleet.hosts[-2], folder, b"fork"), "the server outlives the attack after a fork")
    expect(outlives_attack(fleet.hosts[-3], folder, b"reader"), "the server outlives the attack beside a reader")
