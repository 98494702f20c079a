"""A member that cannot replay some evidence says for ever that it lacks it.

Trigger: a member has too few descriptors for a sandbox while a bug is confirmed.
Control: it gets the entry, and still has its seat at the end.
Before the fix: it never saves a copy.
"""

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("K23")
def case():
    fleet = FoundedFleet()
    (member, *_), (detector, *_) = fleet.split()
    member.stop()
    member.start(prefix=["prlimit", "--nofile=1024"])
    wait_for(member.is_ready)
    wait_for(lambda: detector.keeps(bug(1)))
    wait_for(lambda: member.height() >= 1)
    expect(eventually(lambda: "cordon_candidates_missing 0" in member.call("/metrics")[1]), "it keeps a copy")
    assert member in fleet.split()[0] and member.status()["paused_because"] == "no_sandbox"
