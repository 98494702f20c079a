"""An upgrade silently ends `cordon override --entry`.

Trigger: upgrades that carry the overridden signature over. The first gives it another name,
the second fixes it, and the third brings it back.
Control: before the upgrades the host allows the request, and after each it still blocks the other bug.
Before the fix: afterwards it blocks the request again.
"""

from rig.fleet import FoundedFleet
from rig.program import cordon, each, wait_for
from rig.services import MOVED, bug, changed_toy
from rig.verdict import expect, fixed_bug

FIXED = "routes[number](data[3])", "routes[number](number == 1 ? 0 : data[3])"


@fixed_bug("agent-11", "operator-24")
def case():
    first, moved, fixed = each(lambda it: changed_toy(*it), [(0,), (1, MOVED), (2, FIXED)])
    fleet = FoundedFleet(service=first, flags=["--checkpoint-every", 4])
    host, other, *_ = fleet.split()[1]
    entry, _ = fleet.confirm(bug(1)), fleet.confirm(bug(2))
    cordon("override", "--config", host.config, "--entry", entry)
    wait_for(lambda: host.check(bug(1)).get("verdict") == "allow")
    for builds in ([moved], [fixed, first]):
        for build in builds:
            fleet.command("upgrade", build)
        fleet.settle()
        host.restart()
        assert other.verdict(bug(1))["verdict"] == host.verdict(bug(2))["verdict"] == "block"
        expect(host.verdict(bug(1))["verdict"] == "allow", "an override lasts until it is cleared")
    cordon("override", "--config", host.config, "--clear")
    assert host.blocks(bug(1))
