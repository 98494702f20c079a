"""With two operators, an import drops a revocation that followed the `allow` of a bug with two entries.

Trigger: twin entries are revoked, and then allowed. One is signed and revoked again. Both exports are imported.
Control: there are two entries, and both imports succeed.
Before the fix: the approval of one `allow` spreads to the twin, whose revocation is then left out.
"""

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.verdict import expect, fixed_bug
from rig.versions import BUGS, app, follow, overrun, sign, sign_twins, with_approvals


@fixed_bug("tools-413")
def case():
    lost = FoundedFleet(hosts=7, service=app(0, twins=True))
    # The first variant's signature may cover the second before that is confirmed.
    entries = ((bug, sign_twins(lost, bug)) for bug in BUGS)
    bug, entry = next(it for it in entries if sign(lost, overrun(it[0])) != sign(lost, overrun(it[0].lower())))
    for words in ["revoke", entry], ["audit", "--export", "earlier"], ["allow", entry]:
        with_approvals(lost, *words)
    with_approvals(lost, "revoke", sign(lost, overrun(bug)))
    lost.command("audit", "--export", "later")
    lost.stop()

    fleet = FoundedFleet(hosts=7, service=lost.service)
    fleet.add_bob()
    for export in "earlier", "later":
        follow(fleet, export)
    host = fleet.split()[1][0]
    status = wait_for(lambda: (it := host.detect(overrun(bug)))[0] not in (429, 503) and it[1]).get("status")
    expect(status == "revoked", "the later export's revocation holds")
