"""`cordon host leave` does not take a member whose vote is needed, unless it is forced to.

Trigger: one member of four is dead, no other host is eligible, and the operator removes a correct member, twice and then with `--now`.
Control: once the dead member is back, `--now` removes that member.
Failure without the fix: the first command leaves two voters of four, and exits with 0.
"""

from rig.fleet import FoundedFleet
from rig.program import spawn, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug


@fixed_bug("operator-3")
def case():
    fleet = FoundedFleet()
    (faulty, leaver, *_), others = fleet.split()
    for host in others:
        fleet.command("host", "update", host.name, "--eligible", "false")
    faulty.kill()
    refused = fleet.attempt("host", "leave", leaver.name).returncode != 0
    expect(refused, "a member whose seat nobody can take is not removed")
    if not refused:
        return
    assert "still a member" in fleet.attempt("host", "leave", leaver.name).stderr

    now = spawn("host", "leave", leaver.name, "--now", "--config", fleet.config)
    wait_for(lambda: "waiting" in now.said() or now.poll() is not None)
    assert now.poll() is None, now.said()
    now.kill()
    fleet.confirm(bug(1))

    faulty.start()
    fleet.settle()
    fleet.command("host", "leave", leaver.name, "--now")
    assert leaver.id not in [host["id"] for host in fleet.query("host", "list")]
    leaver.kill()
    fleet.confirm(bug(2))
