"""An earlier export brings back a signature and its observation, which a later one had revoked and allowed.

Trigger: a bug is signed and observed, and then revoked and allowed. The later export is imported first.
Control: in the other order the bug has no signature, and its next detection is blocked.
Before the fix: both imports exit with 0. The bug is signed and only observed, so no detection gets it blocked.
"""

from rig.fleet import FoundedFleet
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import follow, sign


@fixed_bug("tools-420")
def case():
    lost = FoundedFleet(hosts=7, service=toy(bugs=4))
    entry = sign(lost, bug(1))
    lost.command("observe", "toy", "on", "--entry", entry)
    lost.command("audit", "--export", "earlier")
    lost.command("revoke", entry)
    lost.command("allow", entry)
    lost.command("audit", "--export", "later")
    lost.stop()

    def after(*exports):
        fleet = FoundedFleet(hosts=7, service=lost.service)
        for export in exports:
            follow(fleet, export)
        signatures = fleet.query("status")["services"][0]["signatures"]
        sign(fleet, bug(1))
        return signatures, fleet.hosts[0].verdict(bug(1))["verdict"]

    assert after("earlier", "later") == (0, "block")
    signatures, verdict = after("later", "earlier")
    expect(signatures == 0, "the earlier export's signature stays lifted")
    expect(verdict == "block", "the next detection is blocked")
