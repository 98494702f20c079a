"""A host blocks by a signature that is in neither its log nor `/v1/confirmed`, while it holds back its block.

Trigger: a host starts from an old `data` folder and gets a certificate. Another such host then sends it the block.
Control: it lists the signature before the block comes, and has it in its log once the fleet is back.
Without the fix: `unordered` falls to 0 and the list is empty, although `height` has not moved.
"""

import itertools
import shutil

from rig.fleet import FoundedFleet
from rig.program import WORK, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, never
from rig.wire import ask_as, bound, link_between

CERTIFICATE, PULL_CERTIFICATE = b"\0\4", b"\0\5"


def back_up(host):
    host.stop()
    shutil.copytree(host.data, WORK / host.name)


def listed(host):
    return [signature["bug"] for signature in host.call("/v1/confirmed")[1]["signatures"]]


@fixed_bug("outside-31")
def case():
    fleet = FoundedFleet(flags=["--checkpoint-every", 4])
    members, (*_, older, newer) = fleet.split()
    fleet.confirm(bug(0))
    back_up(older)
    attacks = map(bug, itertools.count(1))

    def certify():
        """A signature that the log takes very quickly may never have a certificate of confirmation."""
        entry = fleet.confirm(attack := next(attacks))
        name = newer.log()[entry - 1]["bug"]
        answers = (ask_as(older, member, PULL_CERTIFICATE, CERTIFICATE) for member in members)
        return next(((attack, entry, name, answer) for answer in answers if bytes.fromhex(name) in answer), None)

    attack, entry, name, certificate = wait_for(certify)
    back_up(newer)
    older.start()
    newer.start()
    fleet.settle()
    for _ in range(10):
        fleet.confirm(next(attacks))
    for host in older, newer:
        host.stop()
        shutil.rmtree(host.data)
        shutil.copytree(WORK / host.name, host.data)
    fleet.stop()

    def shows_signature():
        # The log is read last, in case the signature moves there meanwhile.
        return (name in listed(older) and older.status()["unordered"] > 0) or older.height() >= entry

    older.start()
    link = link_between(members[0], older)
    with bound(members[0].address) as udp:
        wait_for(lambda: link.send(udp, certificate) or older.blocks(attack))
    assert shows_signature() and older.height() < entry
    newer.start()
    wait_for(newer.status)
    expect(never(lambda: not shows_signature()), "the host shows the signature that it enforces")

    for host in set(fleet.hosts) - {older, newer}:
        host.start()
    fleet.settle()
    assert older.height() >= entry and name not in listed(older)
