"""Following an import's advice brings back a revocation that operators had undone.

Trigger: a second fleet imports two revocations, and allows one of them, which is signed again. A third fleet, whose
build renames both bugs, imports the second's export.
Control: that import asks for the first fleet's export.
Before the fix: it says to import that too, which revokes the allowed bug, and its own import never succeeds.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign, with_approvals

A, B = map(overrun, "AB")


@fixed_bug("tools-260", "tools-222")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "AB")])
    first = FoundedFleet(hosts=7, service=old)
    for request in A, B:
        first.command("revoke", sign(first, request))
    first.command("audit", "--export", "first")
    first.stop()
    second = FoundedFleet(hosts=7, service=old)
    second.command("import", "first")
    with open("request", "wb") as file:
        file.write(A)
    with_approvals(second, "allow", second.query("explain", "app", "request")["entries"][0]["index"])
    sign(second, A)
    second.command("audit", "--export", "second")
    second.stop()

    third = FoundedFleet(hosts=7, service=new)
    advice = third.attempt("import", "second").stdout
    assert "the export that it came from" in advice
    third.command("import", *(["second", "--imported", "first"] if "give --imported" in advice else ["first"]))
    third.settle()
    host = third.split()[1][0]
    wait_for(lambda: host.detect(B)[1].get("status") == "revoked")
    expect(host.verdict(A)["verdict"] == "block", "the bug that was allowed and signed is blocked")
