"""An upgrade calls a bug fixed without its capture, if the active build takes no request of over 64 KiB.

Trigger: an exploit of 300 KB is trimmed. One upgrade lowers `max_request_bytes` to 64 KiB. The next raises it again while
the detector is down, and its build has the bug only for requests of over 100 KB. No host lies.
Control: the exploit stays blocked if the detector is up and the upgrade is forced, or if the build in between keeps the higher limit.
Before the fix: the second upgrade calls the bug fixed, and its exploit is allowed.
"""

from rig.fleet import FoundedFleet
from rig.program import summary
from rig.services import MOVED, bug, changed_toy, replay
from rig.verdict import expect, fixed_bug, say

ATTACK = bug(1).ljust(300_000, b".")


def verdict_after_upgrades(old, between, new, detector_is_down):
    fleet = FoundedFleet(service=old)
    detector, *_, host = fleet.split()[1]
    fleet.confirm(ATTACK)
    fleet.command("upgrade", between)
    fleet.settle()
    assert host.blocks(ATTACK)
    if detector_is_down:
        detector.stop()
        say(summary(fleet.attempt("upgrade", new)))
    else:
        fleet.command("upgrade", new, "--force")
    fleet.settle()
    say(reply := host.verdict(ATTACK))
    fleet.stop()
    return reply["verdict"]


@fixed_bug("outside-26")
def case():
    changes = [0], [1], [2, ("    sink = 2;", "    if (size < 100000) return 0;"), MOVED]
    old, large, new = (changed_toy(*it, max_request_bytes=1 << 20) for it in changes)
    small = changed_toy(3, max_request_bytes=64 << 10)
    assert replay(new, ATTACK)["faults"]
    assert verdict_after_upgrades(old, small, new, detector_is_down=False) == "block"
    assert verdict_after_upgrades(old, large, new, detector_is_down=True) == "block"
    expect(verdict_after_upgrades(old, small, new, detector_is_down=True) == "block", "the exploit stays blocked")
