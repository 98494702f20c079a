"""After an import into two builds, `allow` lifts a revocation on only one of them.

Trigger: the builds give a revoked bug different names. The operator allows it, and it is signed again.
Control: the same steps protect both builds from a bug that has one name.
Before the fix: the older build's servers pass the exploit, though the newest blocks it.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK, wait_for
from rig.verdict import eventually, expect, fixed_bug, say
from rig.versions import app, linked_server, overrun, sign


@fixed_bug("tools-282")
def case():
    old, new = app(0), app(1, renamed="A")

    def found():
        fleet = FoundedFleet(hosts=7, service=old)
        fleet.command("upgrade", new)
        return fleet

    lost = found()
    for bug in "AB":
        lost.command("revoke", sign(lost, overrun(bug)))
    lost.command("audit", "--export", WORK / "export")
    lost.stop()

    fleet = found()
    fleet.command("import", WORK / "export")
    for bug in "AB":
        (WORK / "request").write_bytes(overrun(bug))
        fleet.command("allow", fleet.query("explain", "app", WORK / "request")["entries"][0]["index"])
        fleet.settle()
        sign(fleet, overrun(bug))
    older, newest = (linked_server(fleet.hosts[0], it) for it in (old, new))
    wait_for(lambda: not (older.serves(overrun("B")) or newest.serves(overrun("A"))))
    say(fleet.command("log"))
    expect(eventually(lambda: not older.serves(overrun("A"))), "every build blocks a bug that was allowed and signed")
