"""A rewind leaves an attack's values in the static results of `gmtime` and `inet_ntoa`, and where `%n` stored.

Trigger: the server keeps such a result as its state, and a stopped attack makes the same call.
Control: with `gmtime_r`, the legitimate value is back after the attack.
Expected failure: the server has the attack's value.
"""

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <arpa/inet.h>
struct tm own, *date;
char *address, text[256];
int width;
__attribute__((noinline)) static void do_SET(char *s) {
    char name[16];
    time_t value = s[1] - '0';
    if (*s == 'r') date = gmtime_r(&value, &own);
    if (*s == 'g') date = gmtime(&value);
    if (*s == 'i') address = inet_ntoa((struct in_addr){value});
    if (*s == 'n') snprintf(text, sizeof text, "%*s%n", (int)value, "", &width);
    sink = strspn(strcpy(name, s), "abc"); /* The planted bug. */
}
static void do_IS(char *s) { if (atoi(s) != (date ? date->tm_sec : address ? atoi(address) : width)) exit(0); }
"""
CALLS = {b"g": "gmtime", b"i": "inet_ntoa", b"n": "%n"}
LONG = b"x" * 60


def is_undone(host, folder, call):
    server = armed_server(host, folder)
    assert server.serves(b"SET %b1" % call) and server.serves(b"IS 1")
    assert not server.serves(b"SET %b9" % call + LONG) and server.serves(b"PING")
    return not server.serves(b"IS 9")


@fixed_bug("clients-131")
def case():
    fleet = LabFleet(services=[folder := command_server("dates", SOURCE)])
    fleet.confirm(b"SET " + LONG)
    assert is_undone(fleet.hosts[-1], folder, b"r")
    for host, (call, name) in zip(fleet.hosts, CALLS.items(), strict=False):
        expect(is_undone(host, folder, call), f"what {name} stored is undone")
