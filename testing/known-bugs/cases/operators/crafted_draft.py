"""A crafted draft enrols a service whose name can rewrite the approver's terminal.

Trigger: the holder of one key drafts an enrolment by hand. The name has an escape code, or a mark that reverses the text.
Control: a draft with a plain name is shown and can be approved, and no escape code is shown.
Before the fix: `approve --show` prints the mark, and both drafts can be approved. `cordon log` would then print the code.
"""

from codec import Reader, digest, listed, number, sized

from rig.fleet import FoundedFleet
from rig.program import WORK, summary
from rig.services import toy
from rig.verdict import expect, fixed_bug, say


def craft(draft, service):
    """The draft with another service's name, and with no approval."""
    name, _, rest = draft.read_bytes().partition(b"\n")
    reader = Reader(rest[32:])
    _, start = reader.spanned(lambda: (reader.take(32), reader.number(), reader.take(32), reader.number()))
    reader.text()
    body = start + sized(service.encode()) + reader.take(32) + number(reader.number())
    body += listed([]) + sized(b"") + listed([])
    (WORK / "crafted").write_bytes(name + b"\n" + digest(body) + body)
    return WORK / "crafted"


@fixed_bug("operator-42")
def case():
    fleet = FoundedFleet()
    fleet.add_bob()
    draft = fleet.draft("enrol", toy(name="other"))

    def show_and_approve(service):
        shown = summary(fleet.attempt("approve", "--show", craft(draft, service), by="bob"))
        say(ascii(shown))
        assert "\x1b" not in shown
        return shown, "has 1 of the 2 seals" in fleet.attempt("approve", craft(draft, service), by="bob").stderr

    shown, is_approved = show_and_approve("plain")
    assert "enrol plain, build" in shown and is_approved
    shown, is_approved = show_and_approve("\u202eyot")
    expect(shown.isascii() and not is_approved, "a name that reverses the text is neither shown nor approved")
    expect(not show_and_approve("toy\x1b[8m")[1], "a name with an escape code is refused")
