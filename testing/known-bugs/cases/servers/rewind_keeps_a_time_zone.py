"""A server keeps `TZ` in a buffer of its own, and rewrites that when a request wants another zone.

Trigger: an attack chooses a zone, has the C library take it up, and then follows a null pointer.
Control: an attack that keeps the zone costs nobody anything.
After `tzset` the worker ends, and gives no wrong time.
Expected failure: after `localtime` the attack is rewound, but the next client gets the time in the attack's zone.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.servers import MAIN, armed_server, command_server
from rig.verdict import expect, open_bug

SOURCE = r"""
#include <time.h>
static char zone[32] = "TZ=UTC0";
static struct tm date;
__attribute__((constructor)) static void start(void) { putenv(zone), tzset(); }
long first, *items[2] = {&first};
__attribute__((noinline)) static void look_up(char *s) { sink = *items[*s == '1']; } /* The planted bug. */
static void do_HOUR(char *s) { localtime_r(&(time_t){0}, &date); }
static void do_SET(char *s) { strncpy(zone + 3, s + 1, 20), tzset(), look_up(s); }
static void do_USE(char *s) { strncpy(zone + 3, s + 1, 20), sink = !localtime(&(time_t){0}), look_up(s); }
"""


@open_bug("undo-404")
def case():
    folder = command_server("clock", SOURCE, MAIN.replace('"ok"', 'date.tm_hour ? "no" : "ok"'))
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"SET 1UTC0")
    ending, server = (armed_server(host, folder) for host in fleet.hosts[-2:])
    assert not ending.serves(b"SET 1JST-9") and wait_for(ending.process.poll) == 86
    assert not server.serves(b"USE 1UTC0") and server.serves(b"HOUR now")
    assert not server.serves(b"USE 1JST-9")
    expect(server.process.poll() or server.serves(b"HOUR now"), "the next client gets no time in the attack's zone")
