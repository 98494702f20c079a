"""A host that has obeyed a revocation blocks by the signature again after a crash.

Trigger: it is killed just after the revocation, with its disk intact, and starts with no peer in reach.
Control: a host that is killed 6 s later does not.
Without the fix: it answers `block`.
"""

import time

from rig.fleet import LabFleet
from rig.program import wait_for, within
from rig.services import bug
from rig.verdict import GLANCE, expect, fixed_bug


@fixed_bug("storage-18", "outside-4", alone=True)
def case():
    fleet = LabFleet(hosts=10)
    early, late, *_ = fleet.split()[1]
    entry = fleet.confirm(bug(1))
    time.sleep(6)
    fleet.command("revoke", entry)
    wait_for(lambda: early.check(bug(1)).get("verdict") == "allow")
    time.sleep(0.5)
    early.kill()
    time.sleep(6)
    fleet.stop()

    late.start()
    assert not within(GLANCE, lambda: late.blocks(bug(1))) and late.status()
    late.kill()
    early.start()
    wait_for(early.status)
    expect(not within(GLANCE, lambda: early.blocks(bug(1))), "a revoked signature stays lifted after a crash")
