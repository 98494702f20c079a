"""An upgrade ends `cordon override --entry` for the signatures beyond the 1,900 that one command can link.

Trigger: an upgrade of a service with 2,000 signatures, all of which one host has overridden.
Control: the upgrade succeeds, and the host still allows 1,900 of the requests.
Before the fix: it blocks the rest.
"""

import time

from rig.fleet import FoundedFleet
from rig.program import each, summary, wait_for
from rig.services import MOVED, bug, changed_toy
from rig.verdict import expect, fixed_bug

BUGS, LINKED = 2000, 1900


@fixed_bug("agent-22", alone=True)
def case():
    old, new = each(lambda it: changed_toy(*it, bugs=BUGS), [[0], [1, MOVED]])
    fleet = FoundedFleet(service=old)
    host, *detectors = fleet.split()[1]

    def detect(number):
        while detectors[number % len(detectors)].detect(bug(number))[0] not in (200, 202):
            time.sleep(0.2)

    def allowed():
        return sum(host.verdict(bug(number))["verdict"] == "allow" for number in range(BUGS))

    each(detect, range(BUGS), 128)
    wait_for(lambda: host.height() >= BUGS)
    (host.keys / "override.toml").write_text(f"entries = {list(range(1, BUGS + 1))}")
    host.restart()
    assert allowed() == BUGS
    done = fleet.attempt("upgrade", new, timeout=400)
    assert done.returncode == 0, summary(done)
    fleet.settle()
    assert (count := allowed()) >= LINKED
    expect(count == BUGS, "every override lasts until it is cleared")
