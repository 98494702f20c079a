"""A worker that takes its jobs from a broker ends after a few attacks, however many good jobs come between them.

Trigger: 100 confirmed null pointers come from the broker, each after 20 good jobs. None is ever asked for again.
Control: the worker outlives the first ten.
Expected failure: the worker ends.
"""

import select
import socket
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
#include <arpa/inet.h>
#include <pthread.h>
#include <unistd.h>
long first, *items[2] = {&first};
__attribute__((noinline)) static void do_GET(char *s) { sink = *items[*s == '1']; /* The planted bug. */ }
static void *take_jobs(void *port) {
    struct sockaddr_in to = {AF_INET, htons((long)port), {htonl(INADDR_LOOPBACK)}};
    for (int broker; !connect(broker = socket(AF_INET, SOCK_STREAM, 0), (void *)&to, sizeof to); close(broker))
        for (char job; read(broker, &job, 1) > 0; send(broker, "k", 1, MSG_NOSIGNAL)) do_GET(&job);
    return 0;
}
static void do_JOIN(char *s) { pthread_create(&(pthread_t){0}, 0, take_jobs, (void *)atol(s)); }
"""


def outlives(server, broker, attacks):
    for count in range(attacks):
        with broker.accept()[0] as worker:
            for _ in range(20):
                worker.sendall(b"0")
                assert worker.recv(1) == b"k"
            worker.sendall(b"1")
            with suppress(ConnectionError):
                assert not worker.recv(1)
        wait_for(lambda: select.select([broker], [], [], 0.1)[0] or server.process.poll() is not None)
        if server.process.poll() is not None:
            say(f"it ended at attack {count + 1} of these")
            assert server.process.wait() == 86
            return False
    return True


@fixed_bug("undo-134")
def case():
    folder = command_server("jobs", SOURCE, flags=["-pthread"])
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"GET 1")
    server, broker = armed_server(fleet.hosts[-1], folder), socket.create_server(("127.0.0.1", 0))
    assert server.serves(b"JOIN %d" % broker.getsockname()[1])
    assert outlives(server, broker, 10)
    expect(outlives(server, broker, 90), "the worker outlives every attack")
