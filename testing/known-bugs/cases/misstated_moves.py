"""An operator is made to approve an activation that claims to carry signatures which the log does not have yet.

Trigger: the holder of Alice's key raises a draft's `carried_through`, and takes her approval off it. Once Bob has
approved it, the thief can add that again after the next signature, which the new build then lacks.
Control: Bob can approve the same draft with its true `carried_through`.
Before the fix: he can approve the raised one too.
"""

from codec import Reader, digest, listed, number, sized

from rig.fleet import FoundedFleet
from rig.program import WORK, summary
from rig.services import toy
from rig.verdict import expect, fixed_bug, say


def is_approved(fleet, draft, raised_by, successors=()):
    name, _, rest = draft.read_bytes().partition(b"\n")
    reader = Reader(rest[32:])
    # The fleet, the serial number, the basis, the kind of command, and the build.
    _, start = reader.spanned(
        lambda: (reader.take(32), reader.number(), reader.take(32), reader.number(), reader.number())
    )
    body = start + number(reader.number() + raised_by) + listed(successors) + listed([]) + sized(b"") + listed([])
    (WORK / "changed").write_bytes(name + b"\n" + digest(body) + body)
    done = fleet.attempt("approve", WORK / "changed", by="bob")
    say(summary(done))
    return "has 1 of the 2 seals" in done.stderr


@fixed_bug("operator-8", gates=True)
def case():
    fleet, new = FoundedFleet(), toy(1)
    fleet.add_bob()
    fleet.command("approve", fleet.draft("upgrade", new), by="bob")
    draft = fleet.draft("upgrade", new)
    assert is_approved(fleet, draft, raised_by=0)
    expect(not is_approved(fleet, draft, raised_by=1), "an activation covers only entries that its approver has checked")
    expect(not is_approved(fleet, draft, 0, [number(2) + number(1)]), "it names only the successors that he has found")
