"""A confirmed signature cannot be revoked if every copy of its candidate is lost before its block.

Trigger: the members and the detector lose their disks between a confirmation and its entry.
Control: the other hosts enforce the signature, and the log never gets it.
Before the fix: `cordon revoke` gives up after a minute, and the request stays blocked.
"""

import itertools
import shutil
import signal

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, say


def unordered(host):
    return [signature["bug"] for signature in host.call("/v1/confirmed")[1]["signatures"]]


@fixed_bug("K36", alone=True)
def case():
    fleet = FoundedFleet()
    members, (detector, *others) = fleet.split()
    attacks = map(bug, itertools.count(1))

    def freeze_before_a_block():
        """Blocks keep their distance in a stream of bugs, and certificates come in between."""
        for attack in itertools.islice(attacks, 3):
            detector.detect(attack)
        for member in members:
            member.signal(signal.SIGSTOP)
        if all(len(unordered(host)) == 1 for host in others) and others[0].blocks(attack):
            return attack
        for member in members:
            member.signal(signal.SIGCONT)
        return None

    attack = wait_for(freeze_before_a_block)
    lost = [*members, detector]
    each(lambda host: (host.kill(), shutil.rmtree(host.data), (host.keys / "unordered").unlink(missing_ok=True)), lost)
    each(lambda host: host.start(), lost)
    fleet.settle()
    (name,) = unordered(others[0])
    assert name[:12] in fleet.attempt("status").stdout
    done = fleet.attempt("revoke", name[:12], timeout=180)
    say(done.stdout, done.stderr)
    expect(done.returncode == 0, "the signature can be revoked")
    if done.returncode == 0:
        wait_for(lambda: not any(host.blocks(attack) for host in others))
        assert name[:12] not in fleet.attempt("status").stdout
        fleet.confirm(next(attacks))
