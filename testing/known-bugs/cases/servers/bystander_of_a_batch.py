"""A server that reads from several clients before it runs their requests dropped the last of them for another's attack.

Trigger: an exploit and a harmless request arrive in one turn of the event loop, and the exploit is read first.
Control: no line of the log names either client. With the hook, only the attacker is dropped.
Expected: without the hook too, only the attacker is dropped.
"""

import fcntl
import signal
import socket
import termios
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import PATIENCE, wait_for
from rig.servers import MAIN, armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = """
static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); } /* The planted bug. */
#include <poll.h>
#include <stdbool.h>
#include <sys/socket.h>
#include <unistd.h>
void cordon_attempt(void (*)(void *), bool (*)(void *, bool), void *);
static struct client { int socket; long length; uint8_t request[4096]; } clients[9];
int LLVMFuzzerTestOneInput(const uint8_t *, size_t);
static void run(void *argument) {
    struct client *client = argument;
    LLVMFuzzerTestOneInput(client->request, client->length);
    send(client->socket, "ok", 2, MSG_NOSIGNAL);
}
static bool drop(void *client, bool undone) { return !shutdown(((struct client *)client)->socket, SHUT_RDWR); }
static void serve(int listener) {
    struct pollfd waits[9] = {{listener, POLLIN}};
    for (int count = 1; poll(waits, count, -1) > 0;) {
        for (int at = 1; at < count; at++) {
            clients[at].length = waits[at].revents ? read(waits[at].fd, clients[at].request, 4096) : 0;
            if (waits[at].revents && clients[at].length <= 0) waits[at].fd = -1;
        }
        for (int at = 1; at < count; at++)
            if (clients[at].length > 0) RUN(&clients[at]);
        if (!waits[0].revents) continue;
        clients[count].socket = accept(listener, 0, 0);
        waits[count] = (struct pollfd){clients[count].socket, POLLIN};
        count++;
    }
}
"""
EXPLOIT = b"NAME " + b"x" * 40


def is_answered(connection):
    with suppress(ConnectionResetError):
        return connection.recv(2) == b"ok"
    return False


def answers_in_one_turn(name, run):
    """Whether the attacker was answered, and whether the other client was."""
    service = command_server(name, SOURCE.replace("RUN(", run), MAIN.replace("for (;;)", "for (serve(listener);;)"))
    fleet = LabFleet(services=[service])
    fleet.confirm(EXPLOIT)
    host = fleet.split()[1][0]
    server = armed_server(host, service)
    attacker, other = clients = [socket.create_connection(("127.0.0.1", server.port), PATIENCE) for _ in range(2)]
    for client in clients:
        client.sendall(b"NAME ada")
        assert is_answered(client)
    server.process.send_signal(signal.SIGSTOP)
    wait_for(lambda: is_stopped(server.process.pid))
    attacker.sendall(EXPLOIT)
    other.sendall(b"NAME ada")
    wait_for(lambda: all(fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4)) == bytes(4) for client in clients))
    server.process.send_signal(signal.SIGCONT)
    answers = [is_answered(client) for client in clients]
    wait_for(lambda: '"event":"block"' in host.said())
    assert '"client"' not in host.said()
    fleet.stop()
    return answers


def is_stopped(pid):
    with open(f"/proc/{pid}/stat") as stat:
        return stat.read().split()[2] == "T"


@fixed_bug("contain-6")
def case():
    assert answers_in_one_turn("hooked", "cordon_attempt(run, drop, ") == [False, True]
    expect(answers_in_one_turn("plain", "run(") == [False, True], "only the other client is answered")
