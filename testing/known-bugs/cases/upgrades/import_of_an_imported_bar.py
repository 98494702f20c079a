"""An import keeps asking for an earlier export that has been imported.

Trigger: a revocation is imported into a second fleet. A third, whose build renames that bug, imports both exports.
Control: the third fleet has the revocation. With the bug's name unchanged, the second export is imported.
Before the fix: the second export's import exits with 1, and still says `import the export that it came from too`.
"""

from rig.fleet import FoundedFleet
from rig.program import summary
from rig.verdict import expect, fixed_bug, say
from rig.versions import app, overrun, sign


@fixed_bug("tools-222")
def case():
    first = FoundedFleet(service=app(1))
    first.command("revoke", sign(first, overrun("A")))
    first.command("audit", "--export", "first")
    first.stop()
    second = FoundedFleet(service=first.service)
    second.command("import", "first")
    second.command("audit", "--export", "second")
    second.stop()

    def import_both(build):
        third = FoundedFleet(service=build)
        third.command("import", "first")
        assert third.query("status")["services"][0]["revoked"] == 1
        done = third.attempt("import", "second")
        if "give --imported" in done.stdout:
            done = third.attempt("import", "second", "--imported", "first")
        say(summary(done))
        third.stop()
        return done.returncode == 0

    assert import_both(app(2))
    expect(import_both(app(3, renamed="A")), "the import succeeds once its advice is followed")
