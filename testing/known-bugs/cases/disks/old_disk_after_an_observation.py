"""A host with an old disk blocks nothing, after an observation that lifted nothing on it.

Trigger: after the backup, another host is told to observe another service's new signatures.
Later every host is told to observe that service.
Control: after the backup, only a signature is added. Once its own service is observed, the host does not block.
Before the fix: while it cannot catch up, it does not block a signature that its log has.
"""

import shutil

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import WORK, wait_for, within
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("record-134", needs=["nftables"])
def case():
    fleet = LabFleet(services=[toy(bugs=4), toy(name="other", bugs=4)])
    fleet.confirm(bug(1))
    host, observer = fleet.split()[1][:2]
    host.stop()
    shutil.copytree(host.data, WORK / "backup")
    host.start()

    def restore_and_cut_off():
        fleet.settle()
        host.stop()
        shutil.rmtree(host.data)
        shutil.copytree(WORK / "backup", host.data)
        cut([host])
        host.start()
        wait_for(host.height)

    fleet.confirm(bug(2))
    restore_and_cut_off()
    wait_for(lambda: host.blocks(bug(1)))
    heal()
    fleet.command("observe", "other", "on", "--new", "--host", observer.name)
    restore_and_cut_off()
    expect(eventually(lambda: host.blocks(bug(1))), "it blocks the signature that it has")
    heal()
    fleet.command("observe", "other", "on")
    restore_and_cut_off()
    expect(eventually(lambda: host.blocks(bug(1))), "it blocks, although it observes another service")
    heal()
    fleet.command("observe", "toy", "on", "--new", "--host", observer.name)
    restore_and_cut_off()
    expect(eventually(lambda: host.blocks(bug(1))), "it blocks, although another host observes this service")
    heal()
    fleet.command("observe", "toy", "on")
    wait_for(lambda: host.check(bug(1)).get("verdict") == "allow")
    restore_and_cut_off()
    assert not within(3, lambda: host.blocks(bug(1)))
