"""A host that was down for a revocation blocks that bug until it has caught up.

Trigger: it starts again while the other hosts are down.
Control: it refuses to allow a harmless request, and allows the bug once it has caught up.
Expected failure: it answers `block` for the revoked bug.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import bug
from rig.verdict import expect, open_bug


@open_bug("tools-302")
def case():
    fleet = FoundedFleet(hosts=7)
    entry, host = fleet.confirm(bug(1)), fleet.split()[1][-1]
    fleet.settle()
    wait_for(host.log)
    host.stop()
    fleet.command("revoke", entry)
    others = fleet.running()
    each(lambda it: it.stop(), others)
    host.start()
    wait_for(lambda: host.status().get("height"))
    assert host.check(bug(0, slot=3)).get("status") == "catching_up"
    expect(not host.blocks(bug(1)), "it gives no verdict that the fleet has withdrawn")
    each(lambda it: it.start(), others)
    wait_for(lambda: host.check(bug(1)).get("verdict") == "allow")
