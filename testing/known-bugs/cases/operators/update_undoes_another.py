"""`cordon host update` undoes another operator's change that came while it waited for the members.

Trigger: a member's move waits because another member is down. Meanwhile the first is made ineligible, and the other returns.
Control: the move waits, and the second command succeeds.
Before the fix: the move puts back the record that it read at its start, and the host is eligible again.
"""

from rig.fleet import FoundedFleet
from rig.program import spawn, wait_for
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-38")
def case():
    fleet = FoundedFleet()
    mover, down, *_ = fleet.split()[0]
    down.kill()
    move = spawn("host", "update", mover.name, "--address", f"{fleet.ip}:7500", "--config", fleet.config)
    wait_for(lambda: "waiting:" in move.said())
    fleet.command("host", "update", mover.name, "--eligible", "false")
    down.start()
    move.wait()
    say(move.said())
    record = next(host for host in fleet.query("host", "list") if host["name"] == mover.name)
    expect(not record["eligible"], "an update keeps what it does not name")
