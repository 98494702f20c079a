"""A null pointer ends the worker if its request has made one of several library calls that nobody else can see.

Trigger: the request first calls `memccpy`, as e2guardian's do, or `CMSG_NXTHDR`, as coturn's do,
or one of the others below.
Control: the server outlives the same attack after `memcpy`.
Before the fix: the worker ended.
"""

from contextlib import suppress

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <pthread.h>
#include <regex.h>
#include <sys/socket.h>
long first, *items[2] = {&first};
char text[64];
regex_t pattern;
__attribute__((constructor)) static void start(void) { regcomp(&pattern, "^[a-z]+", REG_EXTENDED); }
static void do_GET(char *s) {
    struct cmsghdr parts[2] = {{sizeof *parts}, {sizeof *parts}};
    struct msghdr message = {.msg_control = parts, .msg_controllen = sizeof parts};
    if (strstr(s, "memcpy")) memcpy(text, s, strnlen(s, sizeof text));
    if (strstr(s, "memccpy")) memccpy(text, s, 0, sizeof text);
    if (strstr(s, "cmsg")) sink = !CMSG_NXTHDR(&message, parts);
    if (strstr(s, "regexec")) sink = regexec(&pattern, s, 0, 0, 0);
    if (strstr(s, "strerror_r")) sink = *strerror_r(1, text, sizeof text);
    if (strstr(s, "mutex_init")) pthread_mutex_init((void *)(sink = (long)malloc(64)), 0);
    sink = *items[*s == '1']; /* The planted bug. */
}
"""
CALLS = ("memccpy", "cmsg", "regexec", "strerror_r", "mutex_init")


def outlives_attack(host, folder, call):
    server = armed_server(host, folder)
    assert server.serves(f"GET 0 {call}".encode()) and not server.serves(f"GET 1 {call}".encode())
    with suppress(ConnectionError):
        if server.serves(b"GET 0"):
            return True
    assert server.process.wait() == 86
    return False


@fixed_bug("user-280")
def case():
    folder = command_server("items", SOURCE, flags=["-fno-inline"])  # As at -O0, `CMSG_NXTHDR` is then a call.
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"GET 1")
    assert outlives_attack(fleet.hosts[-1], folder, "memcpy")
    for host, call in zip(fleet.hosts, CALLS, strict=False):
        expect(outlives_attack(host, folder, call), f"the server outlives an attack after {call}")
