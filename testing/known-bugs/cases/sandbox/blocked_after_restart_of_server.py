"""A legitimate request is blocked if it would trip a confirmed bug on a server as old as the host's snapshot.

Trigger: the program counts a request in a table of 30 days since its start-up. The host first loaded the module 40 days ago.
Control: the request is clean on a native server that has just started. A host that loaded the module today does not block it.
Before the fix: the first host blocks it.
"""

from rig.fleet import LabFleet
from rig.program import wait_for, wrong_clock
from rig.services import command_service, run_natively
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
static long started;
static volatile char days[30];
__attribute__((constructor)) static void start(void) { started = time(0); }
static void do_DAY(char *s) { days[atoi(s)]++; } /* The planted bug. */
static void do_COUNT(char *s) { days[(time(0) - started) / 86400]++; }
"""


@fixed_bug("sandbox-21")
def case():
    service = command_service("diary", SOURCE)
    assert run_natively(service, b"COUNT me").returncode == 0
    fleet = LabFleet(services=[service])
    old, new, *_ = fleet.split()[1]
    entry = fleet.confirm(b"DAY 30")
    old.restart(code_cache=str(old.home / "own-code"))
    old.kill()
    old.start(env=wrong_clock(40))
    wait_for(lambda: old.check(b"DAY 30").get("entry") == entry)
    assert new.verdict(b"COUNT me")["verdict"] == "unchecked"
    say(answer := old.verdict(b"COUNT me"))
    expect(answer["verdict"] != "block", "the legitimate request is not blocked")
