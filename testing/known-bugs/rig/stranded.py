"""A signature that hosts enforce, and that the log cannot order because every copy of its candidate is lost."""

import itertools
import shutil
import signal

from rig.program import each, wait_for


def unordered(host):
    return [signature["bug"] for signature in host.call("/v1/confirmed")[1]["signatures"]]


def strand(fleet, attacks):
    """Strands one of the attacks. Returns it, its bug's name, and the hosts that have kept their disks."""
    members, (detector, *others) = fleet.split()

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
    return attack, name, others
