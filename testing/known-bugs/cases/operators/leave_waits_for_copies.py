"""`cordon host leave` takes no last copy with it.

Trigger: the fleet prunes, and its archivists have lost their seats. Three of them lose their disks, and the operator removes the fourth.
Then one member is dead, and the operator removes another.
Control: the archivists had the old blocks.
Failure without the fix: no host has entry 2, and the command returns before the new member has the evidence.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug


@fixed_bug("storage-4")
def case():
    fleet = FoundedFleet(hosts=14, flags=["--checkpoint-every", 4, "--history-bytes", 1000])
    fleet.confirm(bug(1))
    archivists, others = fleet.split()
    pruner = others.pop()
    for host in [*archivists, pruner]:
        fleet.command("host", "update", host.name, "--eligible", "false")

    def rotate():
        epoch = max(host.status()["epoch"] for host in fleet.hosts)
        fleet.command("rotate")
        wait_for(lambda: all(host.status().get("epoch", 0) > epoch for host in fleet.running()))

    # Without the fix every host prunes, but only between seats, so each is given several terms to.
    wait_for(lambda: rotate() or not has_entry_2(pruner))
    for _ in range(8):
        rotate()
    assert all(map(has_entry_2, archivists))

    *dead, live = archivists
    for host in dead:
        host.kill()
        shutil.rmtree(host.data)
    fleet.command("host", "leave", live.name)
    live.kill()
    expect(all(map(has_entry_2, fleet.split()[0])), "every member has the old blocks")

    entry = fleet.confirm(bug(2))
    before = fleet.split()[0]
    before[0].kill()
    fleet.command("host", "leave", before[1].name)
    before[1].kill()
    successors = [host for host in fleet.split()[0] if host not in before]
    entries = [host.call(f"/v1/log?from={entry}")[1]["entries"][0] for host in successors]
    expect(entries and all(it.get("reporters") for it in entries), "the new member has the evidence when the command returns")


def has_entry_2(host):
    return host.call("/v1/log?from=2")[0] == 200
