"""A correct server uses a null pointer only if a rarer call gives a result that Linux never gives.

Trigger: it reads back an address that it has bound, binds one port twice, or asks for its first thread's stack.
Control: the live server answers each request, and a request with no such call is no exploit.
Before the fix: each request is taken for an exploit.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <arpa/inet.h>
#include <pthread.h>
long one, *results[2] = {0, &one};
static int binds(struct sockaddr_in *address) {
    int made = socket(AF_INET, SOCK_STREAM, 0);
    return !bind(made, (void *)address, 16) && !getsockname(made, (void *)address, &(socklen_t){16});
}
static void do_nothing(char *s) { sink = *results[*s != 0]; }
static void do_address(char *s) {
    struct sockaddr_in address = {AF_INET, 0, {inet_addr("127.0.0.9")}};
    sink = *results[binds(&address) && address.sin_addr.s_addr == inet_addr("127.0.0.9")];
}
static void do_twice(char *s) {
    struct sockaddr_in address = {AF_INET};
    sink = *results[binds(&address) && !binds(&address)];
}
int pthread_getattr_np(pthread_t, pthread_attr_t *);
static void do_stack(char *s) { sink = *results[!pthread_getattr_np(pthread_self(), &(pthread_attr_t){0})]; }
"""


def is_taken(host, request):
    return wait_for(lambda: (code := host.detect(request)[0]) not in (0, 429, 503) and code) != 422


@fixed_bug("verdict-371")
def case():
    folder = command_server("strict", SOURCE)
    host = LabFleet(services=[folder]).hosts[-1]
    server, requests = Server(host, folder), [b"address a", b"twice a", b"stack a"]
    assert all(server.serves(request) for request in requests)
    assert not is_taken(host, b"nothing a")
    for request in requests:
        expect(not is_taken(host, request), f"{request.decode()} is no exploit")
