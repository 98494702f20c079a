"""A revocation lets a request pass whose fault comes only of the years since the sandbox's start-up.

Trigger: the program counts a request in a table by the days since its start-up. The signature of that table is revoked,
and another is still in force. The service blocks unchecked requests.
Control: natively the request is clean. It is unchecked before its bug has a signature, and while that is in force.
Before the fix: it stayed unchecked, and so was still refused.
"""

from rig.fleet import LabFleet
from rig.services import command_service, run_natively
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
static long started;
static volatile char days[366];
__attribute__((constructor)) static void start(void) { started = time(0); }
static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); } /* A planted bug. */
static void do_DAY(char *s) { days[atoi(s)]++; } /* Another. */
static void do_COUNT(char *s) { days[(time(0) - started) / 86400]++; }
"""


@fixed_bug("sandbox-29")
def case():
    service = command_service("diary", SOURCE, settings="block_unchecked = true")
    assert run_natively(service, b"COUNT me").returncode == 0
    fleet = LabFleet(services=[service])
    host = fleet.hosts[0]
    fleet.confirm(b"NAME " + b"x" * 40)
    assert host.verdict(b"COUNT me")["unchecked"]
    entry = fleet.confirm(b"DAY 366")
    assert host.verdict(b"COUNT me")["unchecked"]
    fleet.command("revoke", entry)
    fleet.settle()
    assert host.verdict(b"DAY 366") == {"verdict": "allow"}
    say(answer := host.verdict(b"COUNT me"))
    expect(answer == {"verdict": "allow"}, "the request passes after the revocation")
