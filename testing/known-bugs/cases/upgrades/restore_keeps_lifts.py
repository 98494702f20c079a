"""A restore, or a second enrolment, blocks requests that the operator had let through.

Trigger: bug A is revoked, and a detector gets it signed before the import. Bug B is revoked, and on the restored build
only a longer request trips it. New signatures are observed on one host, and at last the whole service is.
Control: the restored fleet has a signature for bug C.
Before the fix: both commands succeed, and all those requests are blocked.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK, each
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import app, overrun, sign, with_approvals

A, B, C, D = (overrun(bug, 34) for bug in "ABCD")


def expect_lifts(fleet, command):
    first, second = fleet.hosts[:2]
    assert {"entry", "would_block"} & first.verdict(C).keys()
    expect("would_block" in first.verdict(C), f"{command} keeps a service observed")
    with_approvals(fleet, "observe", "app", "off")
    expect(not first.blocks(A), f"{command} revokes what a detector got signed first")
    is_refused = eventually(lambda: fleet.split()[1][0].detect(B)[1].get("status") == "revoked")
    expect(is_refused, f"{command} keeps a revocation whose own request trips nothing")
    expect([first.blocks(D), second.blocks(D)] == [False, True], f"{command} keeps a signature observed on one host")
    assert first.blocks(C)
    with_approvals(fleet, "observe", "app", "on")


@fixed_bug("tools-2", "tools-9", "tools-14", "tools-20", "tools-55")
def case():
    small, large = each(lambda it: app(*it), [(0,), (1, "", 32)])
    lost = FoundedFleet(hosts=7, service=small)
    for request in A, overrun("B"):
        lost.command("revoke", sign(lost, request))
    sign(lost, C)
    lost.command("observe", "app", "on", "--new", "--host", lost.hosts[0].name)
    sign(lost, D)
    lost.command("observe", "app", "on")
    lost.command("audit", "--export", WORK / "export")
    lost.stop()

    fleet = FoundedFleet(hosts=7, service=large)
    fleet.hosts.sort(key=lambda it: it.name != lost.hosts[0].name)
    sign(fleet, A)
    with_approvals(fleet, "import", WORK / "export")
    expect_lifts(fleet, "import")

    fleet.command("retire", "app")
    fleet.add_bob()
    done = fleet.attempt("approve", fleet.draft("enrol", large), by="bob")
    expect(done.returncode == 1 and "run `cordon enrol` again" in done.stderr, "approve says that more must follow")
    fleet.settle()
    is_refused = eventually(lambda: fleet.split()[1][0].detect(A)[1].get("status") == "revoked")
    expect(is_refused, "no detector gets a revoked bug signed during the enrolment")
    with_approvals(fleet, "enrol", large)
    expect_lifts(fleet, "enrol")
    with_approvals(fleet, "observe", "app", "off")
    with_approvals(fleet, "observe", "app", "off", "--new")
    expect(fleet.hosts[0].blocks(D), "`off --new` still ends that observation")
