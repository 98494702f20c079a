"""A detector with 1,000 threads calls `sprintf` correctly.

Trigger: the buffer is thread-local, or is another thread's stack array.
Control: the buffer is a heap block.
Without the fix: a call takes about 3 times as long with the first, and 100 times with the second.
"""

import re

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
#include <pthread.h>
#include <unistd.h>
static __thread char own[256];
static pthread_barrier_t started;
__attribute__((noinline)) static void print(char *volatile to, int number) { sprintf(to, "%d:", number); }
static long fastest(char *to) {
    long best = 1L << 60;
    for (int round = 0; round < 20; round++) {
        long began = clock();
        for (int number = 0; number < 2000; number++) print(to, number);
        best = fmin(best, clock() - began);
    }
    return best;
}
static void *idle(void *unused) {
    char name[24];
    print(name, 0);
    pthread_barrier_wait(&started);
    for (;;) pause();
}
static void *measure(void *lent) {
    dprintf(1, "took %ld %ld %ld\n", fastest(malloc(256)), fastest(own), fastest(lent));
    return 0;
}
static void do_MEASURE(char *s) {
    char lent[256];
    pthread_t thread;
    pthread_barrier_init(&started, 0, 1001);
    for (int count = 0; count < 1000; count++) pthread_create(&thread, 0, idle, 0);
    pthread_barrier_wait(&started);
    pthread_create(&thread, 0, measure, lent), pthread_join(thread, 0);
}
"""


@fixed_bug("cc-400", alone=True)
def case():
    folder = command_server("printer", SOURCE, flags=["-lm"])
    host = LabFleet(services=[folder]).hosts[-1]
    server = Server(host, folder, detect="always")
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))
    assert server.serves(b"MEASURE now")
    heap, own, lent = map(int, re.search(r"took (\d+) (\d+) (\d+)", server.process.said()).groups())
    say(heap, own, lent, "microseconds")
    expect(own < 2 * heap, "a thread-local buffer costs about as much")
    expect(lent < 2 * heap, "so does another thread's array")
