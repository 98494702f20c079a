"""A request that is harmless because of the server's state is blocked, since a replay lacks that state.

Trigger: one request sets a key. The next goes on to the confirmed bug only if that key is absent.
Control: one request that does both is clean natively, and is allowed.
Expected failure: the guard, whose replays start with no keys, blocks the second request.
"""

from rig.fleet import LabFleet
from rig.services import command_service, run_natively
from rig.verdict import expect, open_bug

SOURCE = r"""
static volatile int has_key;
static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); } /* The planted bug. */
static void do_SET(char *s) { has_key = 1; }
static void do_UNLESS(char *s) { if (!has_key) do_NAME(s); }
static void do_BOTH(char *s) { do_SET(s); do_UNLESS(s); }
"""
LONG = b"x" * 40


@open_bug("servers-10", gates=True)
def case():
    service = command_service("keys", SOURCE)
    fleet = LabFleet(services=[service])
    fleet.confirm(b"NAME " + LONG)
    host = fleet.hosts[0]
    assert run_natively(service, b"BOTH " + LONG).returncode == 0
    assert host.verdict(b"BOTH " + LONG) == host.verdict(b"SET k") == {"verdict": "allow"}
    expect(host.verdict(b"UNLESS " + LONG)["verdict"] == "allow", "the harmless request is allowed")
