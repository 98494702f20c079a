"""A null pointer ends a threaded server if its request has changed a registration with epoll that nobody has seen.

Trigger: two threads wait on one set, and the request re-arms its own connection (undo-300). Or it changes thousands of
registrations, while a thread with its own set changes others (undo-301). Or `main` has waited on the set once, before
it started the only worker (undo-302).
Control: with one thread on the set, the server outlives both requests.
Expected failure: the worker ends.
"""

import resource
from contextlib import suppress

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <arpa/inet.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <unistd.h>
enum { SUBSCRIBERS = 8000 };
long first, *items[2] = {&first};
static int set, listener, subscribers[2][SUBSCRIBERS];
static __thread int client;
static volatile long waiters, rounds;
static void *serve(void *);
static void watch(int in, int operation, int descriptor, int events) {
    epoll_ctl(in, operation, descriptor, &(struct epoll_event){events | EPOLLET, {.fd = descriptor}});
}
static void watch_all(int in, int operation, int *descriptors) {
    for (int at = 0; at < SUBSCRIBERS; at++) watch(in, operation, descriptors[at], EPOLLPRI);
}
static void *publish(void *unused) {
    int own = epoll_create1(0);
    for (watch_all(own, EPOLL_CTL_ADD, subscribers[1]);; rounds++) watch_all(own, EPOLL_CTL_MOD, subscribers[1]);
}
static void do_START(char *s) {
    if (*s == 's') for (pthread_create(&(pthread_t){0}, 0, serve, 0); waiters < 2;) usleep(1000);
    if (*s == 'h') pthread_create(&(pthread_t){0}, 0, serve, 0), write(client, "ok", 2), close(client), pause();
    if (*s != 'a' && *s != 'n') return;
    for (int at = 0; at < 2 * SUBSCRIBERS; at++) subscribers[__builtin_parity(at)][at / 2] = dup(client);
    watch_all(set, EPOLL_CTL_ADD, subscribers[0]);
    if (*s == 'n') for (pthread_create(&(pthread_t){0}, 0, publish, 0); !rounds;) usleep(1000);
}
__attribute__((noinline)) static void look_up(char *s) { sink = *items[*s == '1']; /* The planted bug. */ }
static void do_GET(char *s) { look_up(s); }
static void do_REARM(char *s) { watch(set, EPOLL_CTL_MOD, client, EPOLLIN), look_up(s); }
static void do_FLUSH(char *s) { watch(set, EPOLL_CTL_MOD, client, EPOLLIN | EPOLLOUT), look_up(s); }
static void do_PUBLISH(char *s) {
    watch_all(set, EPOLL_CTL_MOD, subscribers[0]);
    for (long before = rounds; before && rounds < before + 2;) sched_yield(); /* This settles the race. */
    look_up(s);
}
"""
MAIN = r"""
__attribute__((noinline)) static void on_input(void) {
    uint8_t request[64];
    long length = read(client, request, sizeof request);
    if (length > 0) LLVMFuzzerTestOneInput(request, length), send(client, "ok", 2, MSG_NOSIGNAL);
    epoll_ctl(set, EPOLL_CTL_DEL, client, 0), close(client);
}
static void *serve(void *unused) {
    struct epoll_event event;
    epoll_wait(set, &event, 1, 0), waiters++;
    for (;;) {
        if (epoll_wait(set, &event, 1, -1) < 1) continue;
        if ((client = event.data.fd) != listener) on_input();
        else watch(set, EPOLL_CTL_ADD, accept(listener, 0, 0), EPOLLIN);
    }
}
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    epoll_ctl(set = epoll_create1(0), EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {.fd = listener}});
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    serve(0);
}
"""


def outlives_attack(host, folder, company, attack):
    server = armed_server(host, folder)
    assert server.serves(b"START " + company) and server.serves(b"GET 0") and not server.serves(attack)
    with suppress(ConnectionError):
        if server.serves(b"GET 0"):
            server.process.kill()
            return True
    assert server.process.wait() == 86
    return False


@fixed_bug("undo-300", "undo-301", "undo-302")
def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384))
    folder = command_server("topics", SOURCE, MAIN)
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"GET 1")
    hosts = iter(fleet.hosts)
    for attack in b"REARM 1", b"FLUSH 1", b"PUBLISH 1":
        assert outlives_attack(next(hosts), folder, b"alone", attack)
    expect(outlives_attack(next(hosts), folder, b"shared", b"REARM 1"), "it outlives the attack on a shared set")
    expect(outlives_attack(next(hosts), folder, b"neighbour", b"PUBLISH 1"), "it outlives it beside another set")
    expect(outlives_attack(next(hosts), folder, b"handover", b"FLUSH 1"), "it outlives it after a handover")
