"""An import of a lost end leaves a host's replaced keys in force, if its record has changed in another way since.

Trigger: the lost end gave a host new keys. After the loss, an operator makes that host ineligible.
Control: another host, with no such command, gets its new keys back.
Before the fix: the import succeeds, and neither restores the first host's keys nor names it.
"""

import re
import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK, cordon
from rig.verdict import expect, fixed_bug


@fixed_bug("tools-153")
def case():
    fleet = FoundedFleet()
    host, other = fleet.split()[1][:2]
    while_stopped(fleet, back_up)

    def renew(it):
        (card := WORK / "card").write_text(cordon("keygen", "host", it.keys, "--renew"))
        return re.search(r"\(([0-9a-f]{16}),", fleet.command("host", "update", it.name, "--card", card))[1]

    key, other_key = renew(host), renew(other)
    for it in host, other:
        it.stop()
        fleet.hosts.remove(it)
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)

    fleet.command("host", "update", host.name, "--eligible", "false")
    done = fleet.attempt("import", WORK / "export")
    log = fleet.command("log")
    assert other_key in log
    is_named = done.returncode == 1 and f" {host.name} " in done.stdout
    expect(key in log or is_named, "the new keys are back, or the import names the host")
