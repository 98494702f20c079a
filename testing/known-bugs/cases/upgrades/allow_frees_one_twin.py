"""After a second enrolment, `allow` frees only one of a bug's two entries.

Trigger: two variants that cover each other get an entry each. They are revoked, and the service is enrolled again.
Control: there are two entries, and both variants are still revoked after the enrolment.
Before the fix: `allow` succeeds, but no variant can be signed.
"""

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import BUGS, app, overrun, sign, sign_twins, with_approvals


def variants(bug):
    return bug, bug.lower()


@fixed_bug("tools-241")
def case():
    fleet = FoundedFleet(hosts=7, service=app(0, twins=True))
    host = fleet.split()[1][0]
    # The first variant's signature may cover the second before that is confirmed.
    entries = ((bug, sign_twins(fleet, bug)) for bug in BUGS)
    bug, entry = next(it for it in entries if len({sign(fleet, overrun(one)) for one in variants(it[0])}) == 2)
    for words in ["revoke", entry], ["retire", "app"], ["enrol", fleet.service]:
        with_approvals(fleet, *words)
    wait_for(lambda: all(host.detect(overrun(it))[1].get("status") == "revoked" for it in variants(bug)))
    with_approvals(fleet, "allow", entry)
    code = wait_for(lambda: (it := host.detect(overrun(bug))[0]) not in (429, 503) and it)
    expect(
        code == 202 and eventually(lambda: all(host.blocks(overrun(it)) for it in variants(bug))),
        "both variants are blocked after the next detection",
    )
