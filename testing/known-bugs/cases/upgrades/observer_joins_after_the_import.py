"""A second import succeeds without completing an observation that names a host which has joined meanwhile.

Trigger: a lost end joined h7, and observed an entry and new signatures everywhere else, and another entry on h0 and h7.
The export is imported before and after h7 joins again.
Control: the first import fails. An observation that an operator gives in between holds.
Before the fix: h7 passes the first two exploits, and blocks the third.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import conflicts, sign, with_approvals


@fixed_bug("tools-400")
def case():
    fleet = FoundedFleet(hosts=7, service=toy(bugs=5))
    first, second, third = (sign(fleet, bug(it)) for it in (1, 2, 3))
    while_stopped(fleet, back_up)

    def join():
        assert fleet.join(fleet.query("token", "create", "--datacenter", "home")["token"], 7).returncode == 0

    join()
    for which in ["--entry", first], ["--entry", third], ["--new"]:
        fleet.command("observe", "toy", "on", *which, "--except", "--host", "h7")
    with_approvals(fleet, "observe", "toy", "on", "--entry", second, "--host", "h0", "--host", "h7")
    sign(fleet, bug(4))
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    for folder in "cache", "h7":
        shutil.rmtree(fleet.folder / folder)

    assert fleet.attempt("import", WORK / "export").returncode == 1
    fleet.command("observe", "toy", "on", "--entry", third)
    join()
    host = fleet.start_host(7)
    assert len(conflicts(fleet, WORK / "export")) == 1
    blocked = [it for it in (1, 2, 3, 4) if host.verdict(bug(it))["verdict"] == "block"]
    assert 3 not in blocked
    assert all("would_block" in fleet.hosts[0].verdict(bug(it)) for it in (1, 3, 4))
    expect(1 in blocked, "the host enforces the entry that all others observe")
    expect(4 in blocked, "it enforces new signatures")
    expect(2 not in blocked, "it observes the entry that it was told to")
