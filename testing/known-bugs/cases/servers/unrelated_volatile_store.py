"""Another thread's volatile stores to unrelated memory make a rewind undo only half of a request.

Trigger: while an attack moves money out of a volatile balance, another thread wipes its buffer with volatile stores.
Control: that thread wipes no bytes.
Expected failure: the credit is undone and the debit stays.
"""

import socket

from rig.fleet import LabFleet
from rig.names import signatures
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug, say

MAIN = r"""
#include <arpa/inet.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
static volatile long checking = 1000, wipes;
static long savings, has_wiper;
static char secret[1 << 18];
__attribute__((noinline)) static void wipe(long bytes) {
    for (long at = 0; at < bytes; at++) ((volatile char *)secret)[at] = 0;
    wipes++;
}
static void *wiper(void *bytes) {
    for (;; usleep(1000)) wipe((long)bytes);
}
__attribute__((noinline)) static void serve(int client) {
    char line[256] = "";
    if (read(client, line, sizeof line - 1) <= 0) return;
    if (*line == 'w') has_wiper = !pthread_create(&(pthread_t){0}, 0, wiper, (void *)atol(line + 1));
    if (*line == 'm') {
        checking -= 100, savings += 100;
        for (long start = wipes; has_wiper && wipes < start + 2;) {} /* Stands for slow work. */
        char *volatile name = malloc(24);
        strcpy(name, line); /* The planted bug. */
        free(name);
    }
    write(client, line, sprintf(line, "%ld %ld", checking, savings));
}
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 8)) return 1;
    getsockname(listener, (struct sockaddr *)&address, &(socklen_t){sizeof address});
    signal(SIGPIPE, SIG_IGN);
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (int client;; close(client)) serve(client = accept(listener, 0, 0));
}
"""
EXPLOIT = b"m" * 200


def ask(server, request):
    try:
        with socket.create_connection(("127.0.0.1", server.port)) as client:
            client.sendall(request)
            return client.recv(100).decode()
    except ConnectionError:
        return ""


def balances_after_attack(host, folder, setting):
    server = Server(host, folder)
    wait_for(lambda: signatures(host) == [1])
    assert ask(server, setting) == "1000 0"
    assert ask(server, b"move") == "900 100"
    assert not ask(server, EXPLOIT)
    return ask(server, b"balances")


@fixed_bug("undo-100")
def case():
    folder = command_server("names", "", MAIN, ["-pthread"])
    fleet = LabFleet(services=[folder])
    fleet.confirm(EXPLOIT)
    assert balances_after_attack(fleet.hosts[-1], folder, b"w0") == "900 100"
    balances = balances_after_attack(fleet.hosts[-2], folder, b"w262144")
    say(f"the balances are {balances!r}")
    expect(balances == "900 100", "the stopped transfer is undone whole")
