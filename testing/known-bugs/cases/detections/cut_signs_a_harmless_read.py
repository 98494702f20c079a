"""An over-read that is cut to fit a fixed build's `max_request_bytes` must not get a harmless read signed there.

Trigger: the new build lacks the bug, but reads one byte past a table on each request for that route.
Control: a second over-read of the same input, which the new build only renames, is signed.
Before the fix: ordinary requests for the route are blocked.
"""

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import wait_for
from rig.services import MOVED, ROUTE, bug, changed_toy
from rig.verdict import expect, fixed_bug, never

READS = [(ROUTE % it, (ROUTE % it).replace("slots[slot] = 1", "sink = slots[slot]")) for it in (1, 2)]
HARMLESS = """
static volatile char table[4];
__attribute__((noinline)) static void checksum(void) { for (volatile int at = 0; at <= 4; at++) sink += table[at]; }
static void route1(unsigned slot) { checksum(); }
"""
EXPLOIT = bytes(2000) + bug(1, slot=24) + bug(2, slot=20) + bytes(2000)


@fixed_bug("core-141", needs=["nftables"])
def case():
    old = changed_toy(0, *READS)
    new = changed_toy(1, (ROUTE % 1, HARMLESS), READS[1], MOVED, max_request_bytes=1024)
    fleet = LabFleet(services=[old])
    host, other, *_ = fleet.split()[1]
    cut([host])
    wait_for(lambda: host.keeps(EXPLOIT))
    fleet.command("upgrade", new)
    fleet.command("retire", "toy", "--older")
    heal()
    wait_for(lambda: other.blocks(bug(2, slot=20)))
    fleet.settle()
    expect(never(lambda: other.blocks(bug(1, slot=3))), "an ordinary request is allowed")
