"""One slow legitimate request holds a newly armed server to 100 connections a second.

Trigger: each connection has its own thread, which reads a relaxed counter under a lock. A slow request has added to it.
Control: the server is fast if the slow request has not added to the counter, and if it is dormant.
Expected failure: 100 requests from 10 clients take a second, with no attack.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from rig.names import LISTENING, TOWN, names_fleet, signatures
from rig.program import wait_for
from rig.servers import Server
from rig.verdict import expect, fixed_bug, say

THREAD = r"""
#include <pthread.h>
#include <unistd.h>
long jobs;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static void *serve(void *client) {
    char request[64] = "";
    long length = read((long)client, request, sizeof request);
    if (*request == 'T') LLVMFuzzerTestOneInput((void *)request, length);
    if (*request == 'c') __atomic_add_fetch(&jobs, 1, __ATOMIC_RELAXED);
    unsigned long result = 1;
    if (*request == 'g')
        pthread_mutex_lock(&lock), result = __atomic_load_n(&jobs, __ATOMIC_RELAXED), pthread_mutex_unlock(&lock);
    else
        for (long step = 0; step < 1500000000; step++) result = result * result + step;
    write((long)client, result == 1L << 40 ? "no" : "ok", 2), close((long)client);
    return 0;
}
"""
LOOP = "for (pthread_t it;; pthread_detach(it)) pthread_create(&it, 0, serve, (void *)(long)accept(listener, 0, 0)); }"


def is_fast_beside(server, slow_request):
    with socket.create_connection(("127.0.0.1", server.port)) as slow, ThreadPoolExecutor(10) as clients:
        slow.sendall(slow_request)
        time.sleep(0.1)
        start = time.monotonic()
        assert all(clients.map(server.serves, [b"get"] * 100))
        say(slow_request, seconds := time.monotonic() - start)
        assert slow.recv(2) == b"ok"
    return seconds < 0.5


@fixed_bug("undo-142", alone=True)
def case():
    fleet, folder = names_fleet(THREAD + LISTENING + LOOP, ["-pthread"])
    server = Server(host := fleet.hosts[0], folder)
    assert is_fast_beside(server, b"counted")
    fleet.confirm(TOWN)
    wait_for(lambda: signatures(host) == [1])
    assert is_fast_beside(server, b"uncounted")
    expect(is_fast_beside(server, b"counted"), "the armed server stays fast")
