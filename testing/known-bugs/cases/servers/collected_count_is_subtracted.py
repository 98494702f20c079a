"""A rewind subtracts an attack's addition although another thread has collected it, and leaves the counter at -1.

Trigger: a thread collects a counter with an exchange, while confirmed null pointers add to it. The addition must come
just before the exchange, so the threads share one core and the attack is repeated.
Control: with the same additions and no fault, the thread never collects a negative count.
Expected failure: it collects -1.
"""

import time
from contextlib import suppress

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
long pending, first, *items[2] = {&first};
static void *collect(void *unused) {
    for (;;)
        if (__atomic_exchange_n(&pending, 0, __ATOMIC_RELAXED) < 0) dprintf(1, "a negative count\n");
}
static void do_START(char *s) {
    cpu_set_t one = {0};
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof one, &one);
    pthread_create(&(pthread_t){0}, 0, collect, 0);
}
static void do_GET(char *s) {
    __atomic_add_fetch(&pending, 1, __ATOMIC_RELAXED);
    for (int turn = 0; turn < 3; turn++) sched_yield();
    sink = *items[*s == '1']; /* The planted bug. */
}
"""


def goes_negative(host, folder, request, tries):
    """The worker ends if the addition is known to have been seen, and another then takes its place."""
    server = None
    for number in range(tries):
        if not server or server.process.poll() is not None:
            server = armed_server(host, folder)
            assert server.serves(b"START 0")
        with suppress(ConnectionError):
            server.serves(request)
        time.sleep(0.01)
        if "a negative count" in server.process.said():
            say("negative after", number + 1, "requests")
            return True
    server.process.kill()
    return False


@fixed_bug("undo-140", alone=True)
def case():
    folder = command_server("counts", SOURCE, flags=["-D_GNU_SOURCE", "-pthread"])
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"GET 1")
    assert not goes_negative(fleet.hosts[-1], folder, b"GET 0", 200)
    expect(not goes_negative(fleet.hosts[-1], folder, b"GET 1", 400), "no count is negative")
