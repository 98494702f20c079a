"""An import and a second enrolment give kinds of entry that a host of 0.2.0 cannot read.

Trigger: the fleet is one that 0.2.0 founded. The export and the retired service have an observation and a revocation.
Control: each bug ends as it stood. The observed one is blocked at no step, on either build. Once operators have allowed
redraws, an enrolment does use the new kind.
Before the fix: the log has `observe_bug` and `reenrol`, so a host that was down with 0.2.0 never catches up.
"""

import re
import shlex

from rig.fleet import FoundedFleet, ReleasedFleet
from rig.program import WORK, each
from rig.verdict import expect, fixed_bug
from rig.versions import app, linked_server, overrun, sign, with_approvals

A, B, C, D = map(overrun, "ABCD")


@fixed_bug("tools-240")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "B")])
    lost = FoundedFleet(hosts=7, service=old)
    sign(lost, A)
    lost.command("observe", "app", "on", "--entry", sign(lost, B))
    lost.command("revoke", sign(lost, C))
    lost.command("audit", "--export", WORK / "export")
    lost.stop()

    fleet = ReleasedFleet(old)
    with_approvals(fleet, "upgrade", new)
    host = fleet.split()[1][0]
    server = linked_server(host, old)

    def carry(*words):
        done, by = fleet.attempt(*words), "bob"
        while done.returncode:
            draft = shlex.split(re.search(r"cordon approve ([^`]*)`", done.stderr)[1])
            done, by = fleet.attempt("approve", *draft, by=by), "operator" if by == "bob" else "bob"
            fleet.settle()
            assert host.verdict(B)["verdict"] != "block"
            assert not server or server.serves(B)
            if not done.returncode:
                done, by = fleet.attempt(*words), "bob"
        fleet.settle()
        assert [host.verdict(it)["verdict"] for it in (A, B, C)] == ["block", "allow", "allow"]
        assert "would_block" in host.verdict(B)
        assert "app: new signatures" not in fleet.attempt("status").stdout

    carry("import", WORK / "export")
    expect(fleet.suits_the_release(), "0.2.0 can follow an import")
    server = server.process.kill()
    with_approvals(fleet, "retire", "app", "--force")
    carry("enrol", old)
    expect(fleet.suits_the_release(), "0.2.0 can follow a second enrolment")
    sign(fleet, D)
    assert host.verdict(D)["verdict"] == "block"

    with_approvals(fleet, "rotate", "--allow-redraws")
    with_approvals(fleet, "retire", "app", "--force")
    carry("enrol", old)
    assert "reenrol" in fleet.command("log")
