"""One `revoke` misses a bug's twin entry, if the bug had another name on an earlier build.

Trigger: a bug is signed, renamed by an upgrade, revoked and allowed. Two variants then get an entry each.
Control: there are two entries, and the first `revoke` lifts its own.
Before the fix: the first `revoke` succeeds, and the other variant is still blocked.
It runs alone because both variants must be confirmed before either signature spreads.
"""

from rig.fleet import FoundedFleet
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign, sign_twins, with_approvals


@fixed_bug("tools-263", alone=True)
def case():
    fleet = FoundedFleet(hosts=7, service=app(0, twins=True))
    host, entry = fleet.hosts[0], sign(fleet, overrun("A"))
    with_approvals(fleet, "upgrade", app(1, "A", twins=True))
    for words in ["retire", "app", "--older"], ["revoke", entry], ["allow", entry]:
        with_approvals(fleet, *words)
    entry = sign_twins(fleet, "A")
    assert sign(fleet, overrun("a")) != entry
    with_approvals(fleet, "revoke", entry)
    assert host.verdict(overrun("A")).get("entry") != entry
    expect(all(host.verdict(overrun(it))["verdict"] == "allow" for it in "Aa"), "one revocation lifts both variants")
