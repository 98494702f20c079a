"""A stranger completes a founder's abandoned move, after `cordon join` with the founding token has succeeded.

Trigger: a founder's move is interrupted and overheard. The command with which it was founded is then run again.
Control: that command succeeds before the move, and again once a join with a live token has cancelled the move.
Before the fix: it also succeeds in between, with or without its `agent.toml`, although the stranger can still move the host.
"""

from rig.fleet import FoundedFleet
from rig.joins import overhear
from rig.program import summary
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-15")
def case():
    fleet = FoundedFleet()
    token = fleet.command("token", "create", "--datacenter", "home", "--uses", 10).strip()
    founder = fleet.split()[1][0]

    def joins(token):
        say(summary(done := fleet.join(token, int(founder.name[1:]))))
        return done.returncode == 0

    assert joins(fleet.founding_token)
    fleet.stop()
    overhear(fleet, token, int(founder.name[1:]), "127.9.9.9:7500")
    for host in fleet.hosts:
        host.start()
    fleet.settle()
    expect(not joins(fleet.founding_token), "`cordon join` does not succeed while an abandoned move can be granted")
    founder.stop()
    (fleet.folder / founder.name / "agent.toml").unlink()
    expect(not joins(fleet.founding_token), "nor does it succeed once `agent.toml` has been lost")
    founder.start()
    fleet.settle()
    assert joins(token) and joins(fleet.founding_token)
