"""A second import does not enforce a bug that the first left out, if a detector has got it signed as new.

Trigger: the export enforces a bug, and observes new ones. The fleet's build lacks the bug at the first import.
Control: once an operator has revoked and allowed the bug, its next signature is new, whatever is imported.
Before the fix: the second import exits with 0, and the exploit passes.
"""

from rig.fleet import FoundedFleet
from rig.verdict import expect, fixed_bug
from rig.versions import app, conflicts, follow, overrun, sign, with_approvals

A = overrun("A")


@fixed_bug("tools-441")
def case():
    old, fixed = app(0), app(1, size=4096)
    lost = FoundedFleet(hosts=7, service=old)
    sign(lost, A)
    lost.command("observe", "app", "on", "--new")
    lost.command("audit", "--export", "export")
    lost.stop()

    fleet = FoundedFleet(hosts=7, service=fixed)
    assert "trips nothing" in fleet.attempt("import", "export").stdout
    with_approvals(fleet, "upgrade", old)

    def is_observed_after(give):
        assert "would_block" in fleet.hosts[0].verdict(A)
        give(fleet, "export")
        return fleet.hosts[0].verdict(A)["verdict"] != "block"

    entry = sign(fleet, A)
    expect(not is_observed_after(follow), "the import enforces the bug")
    for command in "revoke", "allow":
        with_approvals(fleet, command, entry)
    sign(fleet, A)
    assert is_observed_after(conflicts)
