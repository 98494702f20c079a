"""A detector is told that a revoked bug is confirmed, if an import carried the revocation over.

Trigger: the first detection of that bug on the new fleet.
Control: the old fleet answers `revoked`.
Before the fix: the answer is 202, although every host allows the exploit.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug


def answer_of(fleet):
    fleet.settle()
    host = fleet.split()[1][0]
    reply = wait_for(lambda: (answer := host.detect(bug(1)))[0] != 429 and answer)[1]
    assert host.verdict(bug(1))["verdict"] != "block"
    return reply["status"]


@fixed_bug("record-137")
def case():
    folder = toy(bugs=4)
    old, new = LabFleet(services=[folder]), LabFleet(services=[folder])
    old.command("revoke", old.confirm(bug(1)))
    assert answer_of(old) == "revoked"
    old.command("audit", "--export", "export")
    new.command("import", "export")
    height = new.query("status")["height"]
    is_refused = answer_of(new) == "revoked" and all(host.height() <= height for host in new.hosts)
    expect(is_refused, "the detection is answered `revoked`, and nothing is confirmed")
