"""A null pointer ends a worker that gets to a new connection before the acceptor has returned from `epoll_ctl`.

Trigger: the acceptor stalls just after the system call, and the request changes its own registration before the fault.
Control: the server outlives the attack if the acceptor returns before the worker begins.
Expected failure: the worker ends.
"""

import subprocess
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import WORK
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

# This library settles the race, which a busy machine otherwise loses about once in 100 connections.
SCHEDULER = r"""
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>
volatile int stalls;
int epoll_ctl(int set, int operation, int descriptor, struct epoll_event *event) {
    int waits = stalls && operation == EPOLL_CTL_ADD && syscall(SYS_gettid) == getpid();
    int result = syscall(SYS_epoll_ctl, set, operation, descriptor, event);
    while (waits && fcntl(descriptor, F_GETFD) >= 0) usleep(1000);
    return result;
}
"""
SOURCE = r"""
#include <sys/epoll.h>
extern volatile int stalls;
long first, *items[2] = {&first};
static int set, client;
static void do_START(char *s) { stalls = *s == 's'; }
static void do_GET(char *s) {
    epoll_ctl(set, EPOLL_CTL_MOD, client, &(struct epoll_event){EPOLLOUT, {.fd = client}});
    sink = *items[*s == '1']; /* The planted bug. */
}
"""
MAIN = r"""
#include <arpa/inet.h>
#include <pthread.h>
#include <unistd.h>
static volatile int added, served;
__attribute__((noinline)) static void on_input(void) {
    uint8_t request[64];
    long length = read(client, request, sizeof request);
    if (length > 0) LLVMFuzzerTestOneInput(request, length), send(client, "ok", 2, MSG_NOSIGNAL);
    close(client);
}
static void *serve(void *unused) {
    for (struct epoll_event event;;) {
        if (epoll_wait(set, &event, 1, -1) < 1) continue;
        while (!stalls && added == served) usleep(1000);
        served++, client = event.data.fd, on_input();
    }
}
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    set = epoll_create1(0), pthread_create(&(pthread_t){0}, 0, serve, 0);
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (int own; (own = accept(listener, 0, 0)) >= 0; added++)
        epoll_ctl(set, EPOLL_CTL_ADD, own, &(struct epoll_event){EPOLLIN, {.fd = own}});
}
"""


def outlives_attack(host, folder, pace):
    server = armed_server(host, folder)
    assert server.serves(b"START " + pace) and server.serves(b"GET 0") and not server.serves(b"GET 1")
    with suppress(ConnectionError):
        if server.serves(b"GET 0"):
            return True
    assert server.process.wait() == 86
    return False


@fixed_bug("undo-303")
def case():
    library = WORK / "scheduler.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=SCHEDULER.encode(), check=True)
    folder = command_server("items", SOURCE, MAIN, [library])
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"GET 1")
    assert outlives_attack(fleet.hosts[-1], folder, b"prompt")
    expect(outlives_attack(fleet.hosts[-2], folder, b"stalled"), "the server outlives the attack")
