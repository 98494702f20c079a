"""Lost evidence is never restored, `cordon status` calls that healthy, and `--force` lifts its signature.

Trigger: every host that has a signature's evidence loses its disk. The bug is later detected again.
Control: the log survives, and the bug stays blocked.
Before the fix: the fleet is called healthy, and a forced upgrade to a build with the same bug allows its exploit.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import each, summary, wait_for
from rig.services import bug, changed_toy
from rig.verdict import eventually, expect, fixed_bug, say


@fixed_bug("storage-31")
def case():
    old, new = each(lambda it: changed_toy(*it), [[0], [1]])
    fleet = FoundedFleet(hosts=16, service=old)
    entry = fleet.confirm(bug(1))
    # A host that joined after the founding is no evidence replica, so only its log survives.
    token = fleet.command("token", "create", "--datacenter", "home").strip()
    assert fleet.join(token, 16).returncode == 0
    founders, survivor = fleet.hosts, fleet.start_host(16)
    fleet.settle()
    each(lambda host: host.kill(), founders)
    each(lambda host: shutil.rmtree(host.data), founders)
    each(lambda host: host.start(), founders)
    fleet.settle()
    assert founders[0].blocks(bug(1))

    wait_for(lambda: all(member["state"] == "voting" for member in fleet.query("status")["members"]))
    status = fleet.query("status")
    expect(not status["healthy"] and status["lost_evidence"] == [entry], "status names the entry")
    say(summary(forced := fleet.attempt("upgrade", new, "--force")))
    fleet.settle()
    expect(f"--lift {entry}" in forced.stderr and survivor.blocks(bug(1)), "`--force` lifts nothing")

    wait_for(lambda: survivor.keeps(bug(1, 17)))
    is_restored = eventually(lambda: not any(it["copying"] for it in fleet.query("status")["members"]))
    expect(is_restored and fleet.attempt("audit").returncode == 0, "a detection restores it")
    expect(fleet.attempt("upgrade", new).returncode == 0, "an upgrade accepts the new evidence")
    fleet.settle()
    expect(survivor.blocks(bug(1)), "the upgrade carries the signature over")
