"""After a second enrolment, `allow` frees only one of a bug's two entries.

Trigger: two variants that cover each other get an entry each. They are revoked, and the service is enrolled again.
Control: there are two entries, and both variants are still revoked after the enrolment.
Before the fix: `allow` succeeds, but no variant can be signed.
"""

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import app, overrun, sign_twins, with_approvals


@fixed_bug("tools-241")
def case():
    fleet = FoundedFleet(hosts=7, service=app(0, twins=True))
    host, entry = fleet.split()[1][0], sign_twins(fleet, "A")
    wait_for(lambda: sum(it["kind"] == "signature" for it in host.log()) == 2)
    for words in ["revoke", entry], ["retire", "app"], ["enrol", fleet.service]:
        with_approvals(fleet, *words)
    wait_for(lambda: all(host.detect(overrun(it))[1].get("status") == "revoked" for it in "Aa"))
    with_approvals(fleet, "allow", entry)
    code = wait_for(lambda: (it := host.detect(overrun("A"))[0]) not in (429, 503) and it)
    expect(
        code == 202 and eventually(lambda: all(host.blocks(overrun(it)) for it in "Aa")),
        "both variants are blocked after the next detection",
    )
