"""A note that outlives an older version's `override --clear` makes a later override lift the wrong bug.

Trigger: bug 1's entry is overridden, and then lost. The override is cleared and given for bug 2, which has that number
now. Both times its file is replaced as 0.2.0 does it. Then this version's agent starts.
Control: a host on which this version's command did both lifts only bug 2.
Without the fix: the first host allows bug 1, and blocks bug 2.
"""

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import cordon
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import sign


@fixed_bug("tools-160")
def case():
    fleet = FoundedFleet(hosts=7)
    _, host, other = fleet.split()[1]
    while_stopped(fleet, back_up)
    entry = fleet.confirm(bug(1))
    for it in host, other:
        cordon("override", "--config", it.config, "--entry", entry)
    while_stopped(fleet, restore)
    assert sign(fleet, bug(2)) == entry
    sign(fleet, bug(1))

    cordon("override", "--config", other.config, "--clear", "--entry", entry)
    host.stop()
    for entries in [], [entry]:
        (new := host.keys / "new").write_text(f"everything = false\nservices = []\nentries = {entries}\n")
        new.rename(host.keys / "override.toml")
    host.start()
    fleet.settle()
    assert [other.verdict(bug(it))["verdict"] for it in (1, 2)] == ["block", "allow"]
    expect(host.verdict(bug(1))["verdict"] == "block", "the bug whose override was cleared is blocked")
    expect(host.verdict(bug(2))["verdict"] == "allow", "the overridden bug is allowed")
