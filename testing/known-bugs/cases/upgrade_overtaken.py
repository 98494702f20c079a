"""`cordon upgrade` exits with 0 for a build that never became active.

Trigger: the command is slow once its build is enrolled, and meanwhile another operator upgrades the same service.
Control: an upgrade that nothing overtakes prints the build that is active.
Before the fix: within 20 tries, one exits with 0 although only the other operator's build was activated.
"""

import signal

from rig.fleet import FoundedFleet
from rig.program import each, spawn, wait_for
from rig.services import toy
from rig.verdict import expect, fixed_bug


def active_module(fleet):
    return fleet.query("status")["services"][0]["module"]


def claims_falsely(fleet, hers, his):
    member = fleet.split()[0][0]
    height = member.height()
    upgrade = spawn("upgrade", hers, "--config", fleet.config)
    wait_for(lambda: member.height() > height, every=0.0005)
    upgrade.send_signal(signal.SIGSTOP)
    fleet.command("upgrade", his, by="bob")
    upgrade.send_signal(signal.SIGCONT)
    upgrade.wait()
    fleet.settle()
    activations = sum(entry["kind"] == "activate" for entry in fleet.query("log")["entries"][height:])
    return upgrade.returncode == 0 and activations == 1 and active_module(fleet) not in upgrade.said()


@fixed_bug("operator-22")
def case():
    fleet = FoundedFleet()
    builds = [fleet.service, *each(toy, (1, 2, 3))]
    assert fleet.command("upgrade", builds[3]).count(active_module(fleet))
    fleet.add_bob(threshold=1)
    pairs = [builds[:2], builds[2:]] * 10
    expect(not any(claims_falsely(fleet, *pair) for pair in pairs), "an upgrade that was overtaken fails")
