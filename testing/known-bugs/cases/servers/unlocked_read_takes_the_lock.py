"""A server with no signature hangs in `fflush(NULL)` while another thread waits in `fgets_unlocked`.

Trigger: a thread waits for orders on a pipe, and a legitimate request flushes every stream.
Control: the same server answers that request if the thread waits in `read`.
Expected failure: the request is never answered.
"""

import select
import socket

from rig.fleet import LabFleet
from rig.servers import Server, command_server
from rig.verdict import eventually, expect, fixed_bug

SOURCE = r"""
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static int orders[2], uses_stream;
static void *take_orders(void *stream) {
    for (char line[32];;)
        uses_stream ? (void)fgets_unlocked(line, sizeof line, stream) : (void)read(orders[0], line, 3);
}
static void do_START(char *s) {
    uses_stream = *s == 's', pipe(orders);
    pthread_create(&(pthread_t){0}, 0, take_orders, fdopen(orders[0], "r"));
}
static void do_ORDER(char *s) { write(orders[1], "go\n", 3); }
static void do_FLUSH(char *s) { fflush(NULL); }
"""


def flushes(server):
    """The reader starts to wait again soon after each order."""
    for _ in range(200):
        assert server.serves(b"ORDER now")
        with socket.create_connection(("127.0.0.1", server.port)) as client:
            client.sendall(b"FLUSH all")
            if not eventually(lambda: select.select([client], [], [], 1)[0]):
                return False
    return True


@fixed_bug("undo-130")
def case():
    folder = command_server("orders", SOURCE, flags=["-pthread", "-D_GNU_SOURCE"])
    fleet = LabFleet(services=[folder])
    control, trigger = (Server(host, folder) for host in fleet.hosts[-2:])
    assert control.serves(b"START read") and flushes(control)
    assert trigger.serves(b"START stream")
    expect(flushes(trigger), "the server answers")
