"""A stranded signature that was revoked, and then allowed, cannot be revoked again.

Trigger: every copy of a confirmed candidate is lost before its block. An operator revokes it, and then allows it.
Control: the first revocation lifts it.
Expected failure: the second is refused, and the request stays blocked.
"""

import itertools

from rig.fleet import FoundedFleet
from rig.program import summary, wait_for
from rig.services import bug
from rig.stranded import strand
from rig.verdict import eventually, expect, open_bug, say


@open_bug("core-301", alone=True)
def case():
    fleet = FoundedFleet()
    attack, name, (host, *_) = strand(fleet, map(bug, itertools.count(1)))
    fleet.command("revoke", name[:12], timeout=180)
    wait_for(lambda: not host.blocks(attack))
    (bar,) = (entry["index"] for entry in host.log() if entry["kind"] == "bar")
    fleet.command("allow", bar)
    wait_for(lambda: host.blocks(attack))
    done = fleet.attempt("revoke", name[:12], timeout=180)
    say(summary(done))
    expect(done.returncode == 0, "the signature can be revoked again")
    expect(eventually(lambda: not host.blocks(attack)), "it is lifted")
