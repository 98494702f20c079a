"""An import succeeds without a word about the decisions for services that the fleet has yet to enrol.

Trigger: the export has a service that is only observed and has no signature, and a retired one with a revocation.
Both are enrolled on the new fleet after the import.
Control: a second import, after the enrolments, carries both decisions.
Before the fix: the first import names neither service, and requests that the old fleet let through are blocked.
"""

from rig.fleet import FoundedFleet
from rig.program import summary
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug, say


@fixed_bug("tools-224")
def case():
    old, services = FoundedFleet(), {name: toy(name=name) for name in ("watched", "resting")}
    for folder in services.values():
        old.command("enrol", folder)
    old.command("observe", "watched", "on")
    old.command("revoke", old.confirm(bug(1), "resting"))
    old.command("retire", "resting")
    old.command("audit", "--export", "export")
    old.stop()

    new = FoundedFleet(service=old.service)
    said = summary(new.attempt("import", "export"))
    say(said)
    for name, folder in services.items():
        new.command("enrol", folder)
        new.settle()
        new.confirm(bug(1), name)
        expect(name in said, f"the import names `{name}`, whose decision it did not carry")
    new.command("import", "export")
    new.settle()
    assert all(new.hosts[0].verdict(bug(1), name)["verdict"] == "allow" for name in services)
