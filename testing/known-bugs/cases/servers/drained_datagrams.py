"""An attack is not undone if the server reads datagrams until none is left, and then runs them, as NSD does.

Trigger: an overrun comes just ahead of another client's datagram.
Control: a server that runs each datagram as it reads it drops both attacks, and answers the other client.
Both servers outlive a null pointer that comes alone.
Expected failure: the overrun is answered.
"""

import select
import signal
import socket
from pathlib import Path

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, open_bug

SOURCE = """
long first, *items[2] = {&first};
static void do_GET(char *s) { sink = *items[*s == '1']; } /* The planted bugs. */
static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); }
"""
MAIN = r"""
#include <arpa/inet.h>
#include <poll.h>
static struct { struct sockaddr from; long length; uint8_t bytes[512]; } batch[BATCH];
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int port = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    if (bind(port, (void *)&address, size) || getsockname(port, (void *)&address, &size)) return 1;
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    while (poll(&(struct pollfd){port, POLLIN}, 1, -1)) {
        for (count = 0; count < BATCH; count++)
            if ((batch[count].length = recvfrom(port, batch[count].bytes, 512, 0, &batch[count].from, &size)) < 0)
                break;
        for (int at = 0; at < count; at++) {
            if (!batch[at].length) continue;
            LLVMFuzzerTestOneInput(batch[at].bytes, batch[at].length);
            sendto(port, "ok", 2, 0, &batch[at].from, size);
        }
    }
}
"""
NULL, OVERRUN = b"GET 1", b"NAME " + b"x" * 40


def answers(server, *datagrams):
    """Has them all wait for the server, and returns whether each was answered, or `None` if the worker ended."""
    clients = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(len(datagrams) + 1)]
    server.process.send_signal(signal.SIGSTOP)
    wait_for(lambda: Path(f"/proc/{server.process.pid}/stat").read_text().split()[2] == "T")
    for client, datagram in zip(clients, datagrams, strict=False):
        client.sendto(datagram, ("127.0.0.1", server.port))
    server.process.send_signal(signal.SIGCONT)
    wait_for(lambda: server.process.poll() or is_drained(server.port))
    # The answer to a later datagram shows that the server has dealt with those.
    clients[-1].sendto(b"GET 0", ("127.0.0.1", server.port))
    wait_for(lambda: server.process.poll() or has_answer(clients[-1]))
    assert server.process.poll() in (None, 86)
    return None if server.process.poll() else [has_answer(client) for client in clients[:-1]]


def is_drained(port):
    rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()]
    return all(row[4].endswith(":00000000") for row in rows if row[1] == f"0100007F:{port:04X}")


def has_answer(client):
    return bool(select.select([client], [], [], 0)[0])


def armed(fleet, host, folder):
    host.service = folder.name
    for attack in (NULL, OVERRUN):
        fleet.confirm(attack, folder.name)
    server = Server(host, folder)
    wait_for(lambda: signatures(host) == [2])
    assert answers(server, b"GET 0", b"NAME ada") == [True, True]
    return server


@open_bug("user-281")
def case():
    folders = [command_server(f"batch{size}", SOURCE, MAIN, [f"-DBATCH={size}"]) for size in (1, 16)]
    fleet = LabFleet(services=folders)
    control, trigger = (armed(fleet, host, folder) for host, folder in zip(fleet.hosts, folders, strict=False))
    assert answers(control, OVERRUN, b"GET 0") == [False, True] and answers(control, NULL) == [False]
    assert answers(trigger, NULL) == [False]
    expect(answers(trigger, OVERRUN, b"GET 0") == [False, True], "only the other client is answered")
