"""An upgrade silently ends `cordon override --entry`.

Trigger: any upgrade that carries the overridden signature over.
Control: before the upgrade, the host allows the request.
Expected failure: afterwards it blocks the request again.
"""

from rig.fleet import FoundedFleet
from rig.program import cordon, wait_for
from rig.services import bug, toy
from rig.verdict import expect, never, open_bug


@open_bug("agent-11", "operator-24", gates=True)
def case():
    fleet = FoundedFleet()
    host, other, *_ = fleet.split()[1]
    entry = fleet.confirm(bug(1))
    cordon("override", "--config", host.config, "--entry", entry)
    wait_for(lambda: host.check(bug(1)).get("verdict") == "allow")
    fleet.command("upgrade", toy(version=1))
    wait_for(lambda: other.check(bug(1)).get("entry", entry) != entry)
    fleet.settle()
    expect(never(lambda: host.blocks(bug(1))), "an override lasts until it is cleared")
