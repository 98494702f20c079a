"""An operator is made to approve an upgrade that says a bug has moved, although it has not.

Trigger: the holder of Alice's key adds a move to a draft, and takes her approval off it. The move would extend a
revocation to a bug that nobody has revoked.
Control: Bob can approve the same draft without the move.
Before the fix: he could approve a draft whose claims he had not checked.
"""

from codec import Reader, digest, listed, sized

from rig.fleet import FoundedFleet
from rig.program import WORK, summary
from rig.services import bug, replay, toy
from rig.verdict import expect, fixed_bug, say

IS_NEWEST = b"\1"


def is_approved(fleet, draft, build, moves):
    name, _, rest = draft.read_bytes().partition(b"\n")
    reader, module = Reader(rest[32:]), next(build.glob("build/*.module")).read_bytes()
    # The fleet, the serial number, the basis and the kind of command, and then the module's name, digest and size.
    _, start = reader.spanned(lambda: (reader.take(32), reader.number(), reader.take(32), reader.number()))
    _, named = reader.spanned(lambda: (reader.text(), reader.take(32), reader.number()))
    body = start + named + listed(moves) + IS_NEWEST + listed([]) + sized(module) + listed([])
    (WORK / "changed").write_bytes(name + b"\n" + digest(body) + body)
    done = fleet.attempt("approve", WORK / "changed", by="bob")
    say(summary(done))
    return "has 1 of the 2 seals" in done.stderr


@fixed_bug("operator-8")
def case():
    fleet, new = FoundedFleet(), toy(1)
    fleet.command("revoke", fleet.confirm(bug(1)))
    move = b"".join(bytes.fromhex(replay(new, bug(it))["faults"][0]["bug"]) for it in (1, 2))
    fleet.add_bob()
    draft = fleet.draft("upgrade", new)
    assert is_approved(fleet, draft, new, [])
    expect(not is_approved(fleet, draft, new, [move]), "an upgrade names only the moves that its approver has found")
