"""`cordon events` ends with a revocation for a signature that is in force.

Trigger: a signature is revoked, allowed and confirmed again before `cordon events --from 1` starts.
Control: while it is only revoked, the command prints its confirmation and then its revocation.
Without the fix: it prints the same after the second confirmation.
"""

import re

from rig.fleet import FoundedFleet
from rig.program import spawn, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug


def history(fleet):
    """The confirmations and revocations that a new `cordon events` prints."""
    events = spawn("events", "--from", 1, "--json", "--config", fleet.config)

    def kinds():
        return re.findall(r'"event":"(confirmation|revocation)"', events.said())

    wait_for(lambda: "revocation" in kinds())
    return kinds


@fixed_bug("operator-28")
def case():
    fleet = FoundedFleet()
    entry = fleet.confirm(bug(1))
    fleet.command("revoke", entry)
    assert history(fleet)() == ["confirmation", "revocation"]
    fleet.command("allow", entry)
    fleet.settle()
    assert fleet.confirm(bug(1)) > entry
    fleet.command("status", "--wait")
    kinds = history(fleet)
    expect(eventually(lambda: kinds()[-1] == "confirmation"), "the last event of a signature in force confirms it")
