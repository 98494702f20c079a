"""A gateway that never asks its back end again ends after about 1,000 attacks.

Trigger: its loop writes each question once the back end is writable, and an attack's answer leads to a null pointer.
Control: a loop that writes the question at once outlives 1,200 attacks.
Before the fix: the worker ended.
"""

import socket
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import background
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
long first, *items[2] = {&first};
__attribute__((noinline)) static void do_GET(char *s) { sink = *items[*s == '1']; /* The planted bug. */ }
"""
MAIN = r"""
#include <arpa/inet.h>
#include <poll.h>
#include <unistd.h>
static struct pollfd ends[3] = {{-1, POLLIN}, {-1, POLLIN}, {-1, POLLIN}};
#define LISTENER ends[0]
#define CLIENT ends[1]
#define BACK ends[2]
static char question[64];
static long length;
static void hang_up(struct pollfd *end) { close(end->fd), end->fd = -1; }
static void dial(void) {
    struct sockaddr_in to = {AF_INET, htons(PORT), {htonl(INADDR_LOOPBACK)}};
    connect(BACK.fd = socket(AF_INET, SOCK_STREAM, 0), (void *)&to, sizeof to);
}
__attribute__((noinline)) static void ask(void) { send(BACK.fd, question, length, MSG_NOSIGNAL), BACK.events = POLLIN; }
__attribute__((noinline)) static void on_client(void) {
    if ((length = read(CLIENT.fd, question, sizeof question)) <= 0) return hang_up(&CLIENT);
    if (*question == '!') return (void)LLVMFuzzerTestOneInput(question + 1, length - 1);
    if (BACK.fd < 0) dial();
    if (LATER) BACK.events |= POLLOUT; else ask();
}
__attribute__((noinline)) static void on_answer(void) {
    char answer[64];
    long got = read(BACK.fd, answer, sizeof answer);
    if (got <= 0) return hang_up(&BACK), hang_up(&CLIENT);
    LLVMFuzzerTestOneInput(answer, got);
    send(CLIENT.fd, "ok", 2, MSG_NOSIGNAL);
}
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    LISTENER.fd = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(LISTENER.fd, (void *)&address, size) || listen(LISTENER.fd, 16)) return 1;
    getsockname(LISTENER.fd, (void *)&address, &size);
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (;;) {
        LISTENER.events = CLIENT.fd < 0 ? POLLIN : 0;
        if (poll(ends, 3, -1) <= 0) continue;
        if (BACK.revents & POLLOUT) ask();
        else if (BACK.revents) on_answer();
        else if (CLIENT.revents) on_client();
        else CLIENT.fd = accept(LISTENER.fd, 0, 0);
    }
}
"""


def echo(back_end):
    while True:
        with back_end.accept()[0] as gateway, suppress(ConnectionError):
            while question := gateway.recv(64):
                gateway.sendall(question)


def outlives_attacks(writes_later):
    back_end = socket.create_server(("127.0.0.1", 0))
    background(echo, back_end)
    flags = f"-DLATER={writes_later}", f"-DPORT={back_end.getsockname()[1]}"
    folder = command_server(f"gateway{writes_later}", SOURCE, MAIN, flags)
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"!GET 1")
    server = armed_server(fleet.hosts[-1], folder)
    for count in range(1200):
        with suppress(ConnectionError):
            if server.serves(b"GET 0"):
                assert not server.serves(b"GET 1")
                continue
        say(f"it ended after {count} attacks")
        assert server.process.wait(120) == 86
        return False
    return True


@fixed_bug("undo-280")
def case():
    assert outlives_attacks(writes_later=0)
    expect(outlives_attacks(writes_later=1), "the worker outlives every attack")
