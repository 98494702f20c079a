"""An override that is given while the agent is down lifts nothing, if a lost entry of that number was overridden.

Trigger: bug 1's entry is overridden, and then lost. Bug 2 gets its number, and is overridden while the agent is down.
Control: the same command lifts bug 2 on a host that had no override.
Without the fix: the command says that it holds from the next start, but the host goes on blocking bug 2.
"""

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import attempt, cordon
from rig.services import bug
from rig.verdict import expect, fixed_bug


@fixed_bug("tools-161")
def case():
    fleet = FoundedFleet(hosts=7)
    _, host, other = fleet.split()[1]
    while_stopped(fleet, back_up)
    entry = fleet.confirm(bug(1))
    cordon("override", "--config", host.config, "--entry", entry)
    while_stopped(fleet, restore)
    assert fleet.confirm(bug(2)) == entry

    for it in host, other:
        it.stop()
        done = attempt("override", "--config", it.config, "--entry", entry, "--force")
        assert "holds from the agent's next start" in done.stderr
        it.start()
    fleet.settle()
    assert other.verdict(bug(2))["verdict"] == "allow"
    expect(host.verdict(bug(2))["verdict"] == "allow", "the overridden bug is allowed")
