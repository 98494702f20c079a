"""`cordon events` says nothing when it loses the fleet, which looks like a fleet that nobody attacks.

Trigger: every host stops while the command is running.
Control: until then it reports a confirmation.
Before the fix: it prints nothing more.
"""

from rig.fleet import FoundedFleet
from rig.program import spawn, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("operator-32")
def case():
    fleet = FoundedFleet()
    fleet.confirm(bug(1))
    events = spawn("events", "--from", 1, "--json", "--config", fleet.config)
    wait_for(lambda: "confirmation" in events.said())
    before = len(events.said())
    fleet.stop()
    expect(eventually(lambda: "warning" in events.said()[before:]), "it warns that events may be missing")
