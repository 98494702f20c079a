"""A detection restores lost evidence, even if a newer build has been enrolled since the entry.

Trigger: after an upgrade, every host that has a signature's evidence loses its disk. The bug is then detected again.
Control: the status names the entry.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import bug, changed_toy
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("core-10")
def case():
    old, new = each(changed_toy, [0, 1])
    fleet = FoundedFleet(service=old)
    entry = fleet.confirm(bug(1))
    fleet.command("upgrade", new)
    # A host that joined after the founding is no evidence replica, so only its log survives.
    assert fleet.join(fleet.command("token", "create", "--datacenter", "home").strip(), 8).returncode == 0
    founders, survivor = fleet.hosts, fleet.start_host(8)
    fleet.settle()
    each(lambda host: (host.kill(), shutil.rmtree(host.data)), founders)
    each(lambda host: host.start(), founders)
    fleet.settle()
    wait_for(lambda: fleet.query("status")["lost_evidence"] == [entry])

    def is_restored():
        return survivor.keeps(bug(1, 17)) and not any(it["copying"] for it in fleet.query("status")["members"])

    expect(eventually(is_restored), "a detection restores the evidence")
