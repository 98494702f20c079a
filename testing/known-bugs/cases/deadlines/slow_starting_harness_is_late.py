"""Every outbreak in a harness that is slow to start misses the deadline, on idle cores.

Trigger: the harness fills a table at its start, and the fleet has rested for 15 s.
Control: the next outbreak, with no rest, is in time.
Before the fix: the one after the rest took over 1 s to confirm.
"""

import time

from rig.fleet import FoundedFleet
from rig.services import bug, changed_toy
from rig.verdict import expect, fixed_bug, say

START_UP = """static volatile char table[1 << 20];
int LLVMFuzzerInitialize(int *count, char ***words) {
    for (long at = 0; at < 1L << 30; at++) table[at % sizeof table] = at;
    return 0;
}
int LLVMFuzzerTestOneInput"""


@fixed_bug("stress-7", alone=True)
def case():
    detector = FoundedFleet(service=changed_toy(0, ("int LLVMFuzzerTestOneInput", START_UP))).split()[1][0]

    def seconds_to_confirm(number, rest):
        time.sleep(rest)
        began = time.time()
        assert detector.keeps(bug(number))
        return time.time() - began

    cold, warm = seconds_to_confirm(0, rest=15), seconds_to_confirm(1, rest=4)
    say(f"{cold:.2f} s after the rest, and {warm:.2f} s without it")
    assert warm <= 1
    expect(cold <= 1, "an outbreak after a rest is confirmed within 1 s")
