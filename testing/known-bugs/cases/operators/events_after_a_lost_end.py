"""`cordon events` prints no confirmations once the fleet has given up the end of its log.

Trigger: the follower has seen bug 1's entry, which is then lost. It is left running.
Control: it printed bug 1's confirmation.
Without the fix: it warns once, and never prints the confirmation of bug 2, or a later command.
"""

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import spawn, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("tools-120")
def case():
    fleet = FoundedFleet(hosts=7)
    while_stopped(fleet, back_up)
    fleet.confirm(bug(1))
    events = spawn("events", "--from", 1, "--config", fleet.config)

    def count(what, number):
        return sum(what in line and f"route{number} " in line for line in events.said().splitlines())

    wait_for(lambda: count("confirmed", 1))
    while_stopped(fleet, restore)
    fleet.command("revoke", fleet.confirm(bug(2)))
    expect(eventually(lambda: count("revoked", 2)), "the revocation is printed")
    expect(count("confirmed", 2) == 1, "the confirmation is printed once")
