"""An import carries nothing if the new fleet lacks one of the export's services.

Trigger: the export has signatures for `toy` and `other`, and the new fleet runs only `toy`.
Control: an export from before the signature of `other` is imported.
Before the fix: the command says `first enrol the service other`, and the exploit for `toy` is allowed.
"""

from rig.fleet import FoundedFleet
from rig.program import summary
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug, say


@fixed_bug("tools-220")
def case():
    old = FoundedFleet()
    old.command("enrol", toy(name="other"))
    old.settle()
    old.confirm(bug(1))
    old.command("status", "--wait", 2)
    old.command("audit", "--export", "earlier")
    old.confirm(bug(2), "other")
    old.command("status", "--wait", 3)
    old.command("audit", "--export", "latest")
    old.stop()

    new = FoundedFleet(service=old.service)
    done = new.attempt("import", "latest")
    say(summary(done))
    assert done.returncode == 1 and "other" in done.stdout + done.stderr
    new.settle()
    expect(new.hosts[0].verdict(bug(1))["verdict"] == "block", "the import carries all that it can")
    new.command("import", "earlier")
    new.settle()
    assert new.hosts[0].verdict(bug(1))["verdict"] == "block"
