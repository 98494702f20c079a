"""One `revoke` misses a bug's twin entry, if the bug had another name on an earlier build.

Trigger: a bug is signed, renamed by an upgrade, revoked and allowed. Two variants then get an entry each.
Control: there are two entries, and a second `revoke` lifts the other.
Expected failure: the first `revoke` succeeds, and the other variant is still blocked.
It runs alone because both variants must be confirmed before either signature spreads.
"""

from rig.fleet import FoundedFleet
from rig.verdict import expect, open_bug
from rig.versions import app, overrun, sign, sign_twins, with_approvals


@open_bug("tools-263", alone=True)
def case():
    fleet = FoundedFleet(hosts=7, service=app(0, twins=True))
    host, entry = fleet.hosts[0], sign(fleet, overrun("A"))
    with_approvals(fleet, "upgrade", app(1, "A", twins=True))
    for words in ["retire", "app", "--older"], ["revoke", entry], ["allow", entry]:
        with_approvals(fleet, *words)
    entry = sign_twins(fleet, "A")
    assert sign(fleet, overrun("a")) != entry
    with_approvals(fleet, "revoke", entry)
    expect(not (twin := host.verdict(overrun("a")).get("entry")), "one revocation lifts the bug under both names")
    with_approvals(fleet, "revoke", twin)
    assert host.verdict(overrun("a"))["verdict"] == "allow"
