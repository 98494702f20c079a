"""A host that starts from an older `data` folder mistakes which signature it has seen revoked.

Trigger: an upgrade renames a bug, and its signature is revoked. `data` is restored from before the upgrade, and the
host starts with no peer in reach. Another service has a bug whose name is that of the revoked one.
Control: the host still blocks by a third signature.
Before the fix: it blocks by the revoked signature under its old name, and does not block the other service's attack.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import WORK, each, wait_for
from rig.services import bug, changed_toy, toy
from rig.verdict import expect, fixed_bug

SWAPPED = "route1, route2", "route2, route1"


@fixed_bug("storage-20")
def case():
    old, new = each(lambda it: changed_toy(*it), [(0,), (1, SWAPPED)])
    fleet = FoundedFleet(service=old)
    fleet.command("enrol", toy(name="twin", bugs=8))
    host = fleet.split()[1][-1]
    first, _, twin = fleet.confirm(bug(1)), fleet.confirm(bug(5)), fleet.confirm(bug(2), "twin")
    host.stop()
    shutil.copytree(host.data, WORK / "backup")
    host.start()
    fleet.command("upgrade", new)
    fleet.settle()
    entry = host.verdict(bug(1))["entry"]
    names = [host.log()[index - 1]["bug"] for index in (first, entry, twin)]
    assert names[0] != names[1] == names[2], names
    fleet.command("revoke", entry)
    wait_for(lambda: host.check(bug(1)).get("verdict") == "allow")
    host.stop()
    fleet.stop()

    shutil.rmtree(host.data)
    shutil.copytree(WORK / "backup", host.data)
    host.start()
    wait_for(lambda: host.blocks(bug(5)))
    expect(not host.blocks(bug(1)), "a revoked signature stays lifted under its old name")
    expect(host.blocks(bug(2), "twin"), "another service's signature of the same name is enforced")
