"""A host that has obeyed a revocation blocks by the signature again if it starts from an older `data` folder.

Trigger: `data` is restored from before the revocation, and the host starts with no peer in reach.
Control: with its own `data`, it does not block.
Without the fix: it answers `block`.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import WORK, wait_for, within
from rig.services import bug
from rig.verdict import GLANCE, PATIENCE, expect, fixed_bug, never


@fixed_bug("outside-4")
def case():
    fleet = FoundedFleet()
    host = fleet.split()[1][-1]
    entry = fleet.confirm(bug(1))
    fleet.confirm(bug(2))
    host.stop()
    shutil.copytree(host.data, WORK / "backup")
    host.start()
    fleet.command("revoke", entry)
    wait_for(lambda: host.check(bug(1)).get("verdict") == "allow")
    host.stop()
    fleet.stop()

    host.start()
    wait_for(host.status)
    assert not within(GLANCE, lambda: host.blocks(bug(1)))
    host.kill()
    shutil.rmtree(host.data)
    shutil.copytree(WORK / "backup", host.data)
    host.start()
    wait_for(host.status)
    expect(within(PATIENCE, lambda: host.blocks(bug(2))), "the other signatures are still enforced")
    expect(never(lambda: host.blocks(bug(1))), "a revoked signature stays lifted after a restore")
