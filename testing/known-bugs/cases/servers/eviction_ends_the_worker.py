"""A request closes another client's connection, and then follows a null pointer.

Trigger: that request, and the same behind an eviction that has been answered.
Control: a harmless eviction closes the connection, and its descriptor is closed for the rest of the request.
Before the fix: `close` committed the request, so the worker ended.
"""

import socket

from rig.fleet import LabFleet
from rig.program import PATIENCE
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = """
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>
long first, *items[2] = {&first};
static struct pollfd watched[16];
static int client, idlers[16], idle_count, evicted;
static void drop(int number) { close(number), watched[number].fd = -1; }
static void do_IDLE(char *s) { idlers[idle_count++] = client; }
__attribute__((noinline)) static long look_up(char *s) { return *items[*s == '1']; } /* The planted bug. */
static void do_EVICT(char *s) {
    if (idle_count) drop(evicted = idlers[--idle_count]);
    sink = look_up(s);
}
static void do_OPEN(char *s) { int file; drop(evicted = idlers[--idle_count]), file = open("/dev/null", 0);
    if (file > evicted) abort();
    sink = look_up(s), close(file);
}
static void do_STAT(char *s) { do_EVICT(s); if (!fstat(evicted, &(struct stat){0})) abort(); }
static void do_READ(char *s) { do_EVICT(s); if (recv(evicted, s, 1, MSG_DONTWAIT) >= 0 || errno != EBADF) abort(); }
"""
MAIN = r"""
#include <arpa/inet.h>
__attribute__((noinline)) static void on_input(void) {
    char input[64] = "";
    if (read(client, input, sizeof input - 1) <= 0) return drop(client);
    for (char *rest = input, *line; (line = strsep(&rest, "\n")) && *line;)
        LLVMFuzzerTestOneInput(line, strlen(line)), send(client, "ok", 2, MSG_NOSIGNAL);
}
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (int at = 0; at < 16; at++) watched[at] = (struct pollfd){at == listener ? at : -1, POLLIN};
    while (poll(watched, 16, -1) > 0)
        for (client = 0; client < 16; client++) {
            if (!watched[client].revents || watched[client].fd < 0) continue;
            if (client != listener) on_input();
            else for (int new = accept(listener, 0, 0); new >= 0; new = -1) watched[new].fd = new;
        }
}
"""


@fixed_bug("public-23")
def case():
    fleet = LabFleet(services=[folder := command_server("waiters", SOURCE, MAIN)])
    fleet.confirm(b"EVICT 1")
    server = armed_server(fleet.hosts[-1], folder)

    def idler():
        connection = socket.create_connection(("127.0.0.1", server.port), PATIENCE)
        connection.sendall(b"IDLE now")
        assert connection.recv(2) == b"ok"
        return connection

    def is_open(connection):
        connection.sendall(b"PING")
        return connection.recv(2) == b"ok"

    for harmless in b"EVICT 0", b"OPEN 0", b"STAT 0", b"READ 0":
        victim = idler()
        assert server.serves(harmless) and victim.recv(2) == b""
    older, newer = idler(), idler()
    assert not server.serves(b"EVICT 1") and not server.serves(b"OPEN 1")
    expect(is_open(newer), "the eviction is undone with its request")
    assert server.serves(b"EVICT 0\nEVICT 1")
    expect(newer.recv(2) == b"" and is_open(older), "only the eviction that was answered stands")
