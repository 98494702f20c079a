"""`cordon status --wait` tells an operator that a disk may be emptied, so it must wait for a new committee's copies.

Trigger: every seat changes hands, after 80 exploits of 60 KB.
Control: the new members have no seat before.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug


@fixed_bug("core-9")
def case():
    fleet = FoundedFleet(service=toy(bugs=80))
    members, others = fleet.split()
    each(lambda n: wait_for(lambda: others[n % 4].detect(bug(n) + b"\xff" * 60_000)[0] in (200, 202)), range(80))
    for member in members:
        fleet.command("host", "update", member.name, "--eligible", "false")
    fleet.command("rotate")
    wait_for(lambda: not set(fleet.split()[0]) & set(members))
    wait_for(lambda: fleet.attempt("status", "--wait").returncode == 0)
    copying = sum(member["copying"] for member in fleet.query("status")["members"])
    expect(copying <= 1, f"2f+1 members have the evidence: {copying} of 4 are copying")
