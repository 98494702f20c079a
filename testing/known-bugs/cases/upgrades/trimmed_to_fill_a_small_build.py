"""An upgrade takes trimmed evidence for a whole request, if it just fills a limit of under 64 KiB.

Trigger: an exploit of 300 KB is trimmed to 32,816 bytes. One upgrade lowers `max_request_bytes` to 4 bytes more than that.
The next raises it again while the detector is down, and its build has the bug only for requests of over 100 KB. No host lies.
Control: the exploit stays blocked if the lower limit leaves room for a date, which takes 24 bytes.
Before the fix: the second upgrade calls the bug fixed, and its exploit is allowed.
"""

from rig.fleet import FoundedFleet
from rig.program import summary
from rig.services import MOVED, bug, changed_toy, replay
from rig.verdict import expect, fixed_bug, say

ATTACK = (b"." * 100_000 + bug(1)).ljust(300_000, b".")
TRIMMED_BYTES = 32_816


def is_blocked_after_upgrades(old, between, new):
    fleet = FoundedFleet(service=old)
    detector, *_, host = fleet.split()[1]
    fleet.confirm(ATTACK)
    fleet.command("upgrade", between)
    fleet.settle()
    assert host.blocks(ATTACK)
    detector.stop()
    say(summary(fleet.attempt("upgrade", new)))
    fleet.settle()
    is_blocked = host.blocks(ATTACK)
    fleet.stop()
    return is_blocked


@fixed_bug("outside-26")
def case():
    changes = [0], [1, ("    sink = 1;", "    if (size < 100000) return 0;"), MOVED]
    old, new = (changed_toy(*it, max_request_bytes=1 << 20) for it in changes)
    roomy, full = (changed_toy(room, max_request_bytes=TRIMMED_BYTES + room) for room in (24, 4))
    assert replay(new, ATTACK)["faults"]
    assert is_blocked_after_upgrades(old, roomy, new)
    expect(is_blocked_after_upgrades(old, full, new), "the exploit stays blocked")
