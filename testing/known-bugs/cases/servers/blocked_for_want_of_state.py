"""A request that is harmless because of the server's state is blocked, since a replay lacks that state.

Trigger: one request sets a key. The next goes on to the confirmed bug only if that key is absent.
Control: the server stops that request while it has no key.
Before the fix: the guard, whose replays start with no keys, blocks the second request.
"""

from rig.fleet import LabFleet
from rig.servers import armed_server, command_server
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static volatile int has_key;
static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); } /* The planted bug. */
static void do_SET(char *s) { has_key = 1; }
static void do_UNLESS(char *s) { if (!has_key) do_NAME(s); }
"""
LONG = b"x" * 40


@fixed_bug("servers-10")
def case():
    service = command_server("keys", SOURCE)
    fleet = LabFleet(services=[service])
    fleet.confirm(b"NAME " + LONG)
    server = armed_server(fleet.hosts[0], service)
    assert not server.serves(b"UNLESS " + LONG) and server.serves(b"SET k")
    expect(server.serves(b"UNLESS " + LONG), "the harmless request is served")
