"""`cordon approve --show` names an operator who has not approved the command.

Trigger: the holder of Alice's key drafts a command, and changes the number on its approval to Carol's.
Control: the file as it was drafted is shown as approved by Alice.
Before the fix: the changed file is shown as approved by Carol, with no error.
"""

from codec import Reader, digest

from rig.fleet import FoundedFleet
from rig.program import WORK, summary
from rig.verdict import expect, fixed_bug, say

CAROL = b"\1"


def show_as_approved_by(fleet, draft, operator):
    name, _, rest = draft.read_bytes().partition(b"\n")
    reader = Reader(rest[32:])
    # The fleet, the serial number, the basis, `observe toy off`, and the count of approvals.
    _, start = reader.spanned(lambda: (reader.take(32), reader.number(), reader.take(32 + 6), reader.number()))
    body = start + operator + rest[32 + len(start) + 1 :]
    (WORK / "changed").write_bytes(name + b"\n" + digest(body) + body)
    done = fleet.attempt("approve", "--show", WORK / "changed", by="bob")
    say(summary(done))
    return done


@fixed_bug("operator-8")
def case():
    fleet = FoundedFleet()
    fleet.add_operator("carol")
    fleet.add_bob()
    draft = fleet.draft("observe", "toy", "off")
    genuine, forged = (show_as_approved_by(fleet, draft, operator) for operator in (b"\0", CAROL))
    assert genuine.returncode == 0 and "approved by  alice" in genuine.stdout
    expect(forged.returncode and "carol" not in forged.stdout, "an approval that Carol did not give is refused")
