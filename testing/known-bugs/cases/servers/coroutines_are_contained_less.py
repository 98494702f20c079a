"""A server of coroutines has its own `recv`, and reads each update straight into its record.

Trigger: an attack comes while another client's coroutine waits in `recv`. Another reads a file before its fault.
Control: the record is intact after an attack that comes alone, and the worker goes on.
Before the fix: the record becomes zeros, and the attack that reads a file ends the worker.
"""

import socket
import subprocess

from rig.fleet import LabFleet
from rig.program import PATIENCE, WORK, wait_for
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

LIBRARY = """
#include <errno.h>
#include <sys/socket.h>
void yield(int client);
ssize_t recv(int client, void *buffer, size_t capacity, int flags) {
    ssize_t length;
    while ((length = recvfrom(client, buffer, capacity, MSG_DONTWAIT, 0, 0)) < 0 && errno == EAGAIN) yield(client);
    return length;
}
"""
SOURCE = """
#include <fcntl.h>
#include <unistd.h>
long first, *items[2] = {&first};
__attribute__((noinline)) static void do_GET(char *s) { sink = *items[*s == '1']; } /* The planted bug. */
static void do_LOAD(char *s) { int file = open("/dev/zero", O_RDONLY); read(file, &first, 1), close(file), do_GET(s); }
"""
MAIN = r"""
#include <arpa/inet.h>
#include <sys/epoll.h>
#include <ucontext.h>
static ucontext_t loop, tasks[64];
static uint8_t record[16];
void yield(int client) { swapcontext(&tasks[client], &loop); }
static void serve(int client) {
    for (long length; (length = recv(client, record, 15, 0)) > 0;)
        LLVMFuzzerTestOneInput(record, length), send(client, "ok", 2, MSG_NOSIGNAL);
    close(client), dprintf(1, "record: %s\n", record);
}
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0), set = epoll_create1(0);
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    epoll_ctl(set, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {.fd = listener}});
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (struct epoll_event event;;) {
        if (epoll_wait(set, &event, 1, -1) < 1) continue;
        int client = event.data.fd;
        if (client != listener) {
            swapcontext(&loop, &tasks[client]);
            continue;
        }
        getcontext(&tasks[client = event.data.fd = accept(listener, 0, 0)]);
        tasks[client].uc_stack = (stack_t){malloc(1 << 20), 0, 1 << 20}, tasks[client].uc_link = &loop;
        makecontext(&tasks[client], (void *)serve, 1, client);
        epoll_ctl(set, EPOLL_CTL_ADD, client, &event);
    }
}
"""


def record(server, count):
    """The record as it was when this many connections had ended."""
    return wait_for(lambda: server.process.said().split("record: ")[count:])[0].split("\n")[0]


@fixed_bug("undo-405")
def case():
    (WORK / "tasks.c").write_text(LIBRARY)
    subprocess.run(["clang-19", "-shared", "-fPIC", "tasks.c", "-o", "tasks.so"], cwd=WORK, check=True)
    folder = command_server("records", SOURCE, MAIN, [WORK / "tasks.so"])
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"GET 1")
    server = armed_server(fleet.hosts[-1], folder)
    assert server.serves(b"GET 0") and record(server, 1) == "GET 0"
    assert not server.serves(b"GET 1") and record(server, 2) == "GET 0"
    with socket.create_connection(("127.0.0.1", server.port), PATIENCE) as waiting:
        waiting.sendall(b"GET 0")
        assert waiting.recv(2) == b"ok" and not server.serves(b"GET 1")
        expect(record(server, 3) == "GET 0", "the record is as it was before the attack")
    assert record(server, 4) is not None and not server.serves(b"LOAD 1")
    wait_for(lambda: server.process.poll() or server.process.said().count("record: ") == 5)
    expect(not server.process.poll(), "the worker outlives the attack that reads a file")
