"""One slow input stops `cordon watch` for good.

Trigger: a crash file whose replay takes over 10 s, in a service with large requests and a raised budget.
Control: a crash file before it is confirmed, and another agent does answer for the slow input, after more than 10 s.
Before the fix: the slow one is sent again and again, and the crash behind it is not confirmed in three times as long.
"""

import time

from rig.fleet import LabFleet
from rig.program import PATIENCE, WORK, spawn, timed, wait_for, within
from rig.services import command_service
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
static void do_ONE(char *s) { char name[8]; sink = *strcpy(name, s); } /* A planted bug. */
static void do_TWO(char *s) { char word[8]; sink = *strcpy(word, s); } /* Another. */
static void do_SPIN(char *s) { for (volatile double x = 3;;) x = 9 / (7 / (5 / (3 / x))); }
"""
FIRST, SLOW, LAST = b"ONE " + b"x" * 40, b"SPIN ".ljust(1 << 20), b"TWO " + b"x" * 40


@fixed_bug("proxy-8", alone=True, seconds_max=1200)
def case():
    budget = "budget = { steps = 1_000_000, steps_per_byte = 30_000 }"
    service = command_service("slow", SOURCE, max_request_bytes=len(SLOW), settings=budget)
    (member, *_), (host, other, *_) = LabFleet(services=[service]).split()
    seconds = timed(lambda: other.detect(SLOW))
    say(f"the slow input takes {seconds:.0f} s")
    assert 12 < seconds < PATIENCE
    crashes = WORK / "crashes"
    crashes.mkdir()
    spawn("watch", "slow", "--crashes", crashes, "--api", host.api)
    (crashes / "crash-1").write_bytes(FIRST)
    wait_for(lambda: member.blocks(FIRST))

    (crashes / "crash-2").write_bytes(SLOW)
    time.sleep(1)
    (crashes / "crash-3").write_bytes(LAST)
    expect(within(3 * seconds, lambda: member.blocks(LAST), every=0.5), "the crash behind a slow input is confirmed")
