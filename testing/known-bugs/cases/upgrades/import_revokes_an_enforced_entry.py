"""An import revokes a signature that an operator has decided to enforce, or to observe.

Trigger: the export has three bugs revoked. This fleet's operator observes one, and has tried and then enforced another.
Control: the third, which only a detector got signed, is revoked.
Before the fix: the import revokes all three, prints no conflict, and exits with 0.
"""

from rig.fleet import LabFleet
from rig.verdict import expect, fixed_bug
from rig.versions import app, conflicts, follow, overrun, sign


@fixed_bug("tools-520")
def case():
    build = app(0)
    lost = LabFleet(services=[build])
    for bug in "ABC":
        lost.command("revoke", sign(lost, overrun(bug)))
    lost.command("audit", "--export", "export")
    lost.stop()

    fleet = LabFleet(services=[build])
    host, (enforced, observed, _) = fleet.hosts[0], (sign(fleet, overrun(bug)) for bug in "ABC")
    for switch, entry in ("on", enforced), ("off", enforced), ("on", observed):
        fleet.command("observe", "app", switch, "--entry", entry)
    found = conflicts(fleet, "export")
    assert host.detect(overrun("C"))[1]["status"] == "revoked"
    expect(found == [[["revoke", str(it)]] for it in (enforced, observed)], "each decision is a conflict")
    expect(host.blocks(overrun("A")) and "would_block" in host.verdict(overrun("B")), "both decisions stand")
    follow(fleet, "export")
    assert all(host.detect(overrun(bug))[1]["status"] == "revoked" for bug in "AB")
