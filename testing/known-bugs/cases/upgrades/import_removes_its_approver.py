"""An import of a lost end removes the second operator before it says that his successor is missing.

Trigger: commands need two operators. The lost end added Carol, removed Bob and revoked a signature.
Control: before the loss, Alice and Carol could give commands.
Before the fix: the import's first draft removes Bob, with no word of Carol. Commands then need the recovery key.
"""

import re
import shlex
import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK, cordon
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import sign, with_approvals


@fixed_bug("tools-152")
def case():
    fleet = FoundedFleet(hosts=7)
    entry = sign(fleet, bug(1))
    fleet.add_bob()
    while_stopped(fleet, back_up)
    (card := WORK / "carol.card").write_text(cordon("keygen", "operator", fleet.folder / "carol.key"))
    (fleet.folder / "carol.toml").write_text(fleet.config.read_text().replace("alice.key", "carol.key"))
    with_approvals(fleet, "operator", "add", "carol", "--card", card)
    for words in ("operator", "remove", "bob"), ("revoke", entry):
        fleet.command("approve", fleet.draft(*words), by="carol")
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)

    done = fleet.attempt("import", WORK / "export")
    if "carol" not in done.stdout + done.stderr:
        draft = re.search(r"cordon approve ([^-\s`][^`]*)`", done.stderr)
        fleet.command("approve", *shlex.split(draft[1]), by="bob")
    listed = fleet.query("operator", "list")
    at_hand = [it for it in listed["operators"] if it["name"] != "recovery"]
    expect(len(at_hand) >= listed["needed"], "commands can still be given without the recovery key")

    with_approvals(fleet, "operator", "add", "carol", "--card", card)
    assert "bob" in fleet.attempt("import", WORK / "export").stderr
    fleet.command("approve", fleet.draft("operator", "remove", "bob"), by="carol")
    assert "lost end" not in fleet.attempt("import", WORK / "export").stderr
