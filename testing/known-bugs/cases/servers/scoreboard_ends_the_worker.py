"""One volatile store to a scoreboard in shared memory keeps an attack from being undone.

Trigger: each transfer first marks its worker as busy, in a shared mapping that no other process has.
Control: the mark is in private memory.
Expected failure: the balances are not those from before the attack.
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
static long checking = 1000, savings;
static volatile int own_slot, *is_busy = &own_slot;
__attribute__((noinline)) static void serve(int client) {
    char line[256] = "";
    if (read(client, line, sizeof line - 1) <= 0) return;
    if (*line == 's') is_busy = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (*line == 'm') {
        *is_busy = 1, checking -= 100, savings += 100;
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


@fixed_bug("undo-101")
def case():
    folder = command_server("names", "", MAIN, ["-pthread"])
    fleet = LabFleet(services=[folder])
    fleet.confirm(EXPLOIT)
    assert balances_after_attack(fleet.hosts[-1], folder, b"private") == "900 100"
    balances = balances_after_attack(fleet.hosts[-2], folder, b"shared")
    say(f"the balances are {balances!r}")
    expect(balances == "900 100", "the attack is undone, and the server keeps its data")
