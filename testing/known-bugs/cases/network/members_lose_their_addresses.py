"""Members whose addresses have changed cannot find each other, and operators cannot find them.

Trigger: three of four members restart, and their machine no longer has the address that the log gives them.
Control: a bug is confirmed while it still has.
Without the fix: nothing is confirmed, and no command works, not even the one that records a new address.
"""

import subprocess

from rig.fleet import FoundedFleet
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug

KEPT, LOST = "10.0.0.1", "10.0.0.2"


def change_address(change, address):
    subprocess.run(["ip", "address", change, f"{address}/32", "dev", "lo"], check=True)


@fixed_bug("record-8", "record-9")
def case():
    change_address("add", KEPT)
    change_address("add", LOST)
    fleet = FoundedFleet(ip=KEPT)
    (_, *movers), (detector, *_) = fleet.split()
    for host in movers:
        fleet.command("host", "update", host.name, "--address", f"{LOST}:{host.address[1]}", "--force")
        fleet.settle()
    fleet.confirm(bug(1))
    assert all(host in fleet.split()[0] for host in movers)

    for host in movers:
        host.stop()
    change_address("del", LOST)
    for host in movers:
        host.start()
    expect(eventually(lambda: detector.detect(bug(2))[0] in (200, 202)), "the committee confirms")
    update = ["host", "update", movers[0].name, "--address", f"{KEPT}:{movers[0].address[1]}", "--force"]
    expect(eventually(lambda: fleet.attempt(*update).returncode == 0), "an operator can record a new address")
