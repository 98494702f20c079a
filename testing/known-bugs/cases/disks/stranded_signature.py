"""A confirmed signature cannot be revoked if every copy of its candidate is lost before its block.

Trigger: the members and the detector lose their disks between a confirmation and its entry.
Control: the other hosts enforce the signature, and the log never gets it.
Before the fix: `cordon revoke` gives up after a minute, and the request stays blocked.
"""

import itertools

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.stranded import strand
from rig.verdict import expect, fixed_bug, say


@fixed_bug("K36", alone=True)
def case():
    fleet = FoundedFleet()
    attacks = map(bug, itertools.count(1))
    attack, name, others = strand(fleet, attacks)
    assert name[:12] in fleet.attempt("status").stdout
    done = fleet.attempt("revoke", name[:12], timeout=180)
    say(done.stdout, done.stderr)
    expect(done.returncode == 0, "the signature can be revoked")
    if done.returncode == 0:
        wait_for(lambda: not any(host.blocks(attack) for host in others))
        assert name[:12] not in fleet.attempt("status").stdout
        fleet.confirm(next(attacks))
