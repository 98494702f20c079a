"""`cordon upgrade` says that an entry stays blocked, although it is only observed.

Trigger: two entries are observed, and the new build renames one of their bugs.
Control: hosts allow those two, and block a third, which the upgrade reports as blocked.
Before the fix: it says the same of all three.
"""

from rig.fleet import FoundedFleet
from rig.program import each
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign


@fixed_bug("tools-242")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "B")])
    fleet = FoundedFleet(hosts=7, service=old)
    *observed, enforced = (sign(fleet, overrun(bug)) for bug in "ABC")
    for entry in observed:
        fleet.command("observe", "app", "on", "--entry", entry)
    said = fleet.command("upgrade", new)
    fleet.settle()
    assert [fleet.hosts[0].verdict(overrun(bug))["verdict"] for bug in "ABC"] == ["allow", "allow", "block"]
    assert f"entry {enforced}: the exploit still works, and stays blocked\n" in said
    for entry in observed:
        line = f"entry {entry}: the exploit still works, and stays blocked where it is not only observed"
        expect(line in said, "the upgrade says that the entry is observed")
