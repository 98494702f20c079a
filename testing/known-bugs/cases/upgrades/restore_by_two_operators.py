"""A restore by two operators suspends new signatures, cannot be approved as it says, and believes an earlier export.

Trigger: a fleet with two builds is lost. Bug A was revoked, exported, allowed and signed again, bug B is revoked under
two names, and bug C is observed on one host. Bug D is confirmed while the import waits. The earlier export comes last.
Control: the import carries A, B and C over.
Before the fix: no host blocks D, `approve` refuses a draft, and A is revoked again.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK, each
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign, with_approvals

A, B, C, D = map(overrun, "ABCD")
EARLIER, LATER = WORK / "earlier", WORK / "later"


@fixed_bug("tools-54", "tools-56", "tools-57")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "B")])
    lost = FoundedFleet(hosts=7, service=old)
    lost.command("revoke", entry := sign(lost, A))
    lost.command("audit", "--export", EARLIER)
    with_approvals(lost, "allow", entry)
    sign(lost, A)
    lost.command("revoke", sign(lost, B))
    lost.command("observe", "app", "on", "--entry", sign(lost, C), "--host", "h3")
    lost.command("upgrade", new)
    lost.command("audit", "--export", LATER)
    lost.stop()

    fleet = FoundedFleet(hosts=7, service=old)
    observer, host, *_ = sorted(fleet.hosts, key=lambda it: it.name != "h3")
    fleet.command("upgrade", new)
    fleet.add_bob()
    expect(f"--imported {LATER}`" in fleet.attempt("import", LATER).stderr, "import says what its approval needs")
    while True:
        fleet.command("approve", draft := fleet.draft("import", LATER), "--imported", LATER, by="bob")
        if draft.name.startswith("observe_"):
            break
    sign(fleet, D)
    expect(host.verdict(D)["verdict"] == "block", "a host that observes nothing blocks a new bug during the import")
    while (done := fleet.attempt("import", LATER)).returncode:
        draft = done.stderr.split("cordon approve ")[1].split()[0].rstrip("`")
        fleet.command("approve", draft, "--imported", LATER, by="bob")
    fleet.settle()
    assert [host.verdict(it)["verdict"] for it in (A, B, C)] == ["block", "allow", "block"]
    assert [observer.verdict(it)["verdict"] for it in (C, D)] == ["allow", "block"]

    with_approvals(fleet, "import", EARLIER)
    expect(host.verdict(A)["verdict"] == "block", "an earlier export revokes nothing that a later one had allowed")
