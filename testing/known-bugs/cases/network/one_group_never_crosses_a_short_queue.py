"""An exploit of 34 KB does not cross links that carry one of 60 KB.

Trigger: each two hosts are joined by 10 Mbit/s with 25 KB of queue, which is less than one group of shards.
Control: exploits of 15 KB and 60 KB are confirmed across the same links.
Expected failure: the one of 34 KB is kept, and is still unconfirmed 20 s later.
"""

import itertools
import subprocess

from rig.fleet import FoundedFleet
from rig.lengths import CHECKS_LENGTH, untrimmable_bug
from rig.program import within
from rig.services import changed_toy
from rig.verdict import expect, fixed_bug


def shape_links(hosts):
    """tbf splits a batch of datagrams, which bfifo would drop whole."""
    rules = ["qdisc add dev lo root handle 1: htb direct_qlen 100000"]
    for number, (sender, receiver) in enumerate(itertools.permutations(hosts, 2), 1):
        ports = f"match ip sport {sender.address[1]} 0xffff match ip dport {receiver.address[1]} 0xffff"
        rules += [f"class add dev lo parent 1: classid 1:{number} htb rate 10mbit burst 1600 cburst 1600 quantum 1500"]
        rules += [f"qdisc add dev lo parent 1:{number} tbf rate 10mbit burst 2400 limit 25000"]
        rules += [f"filter add dev lo parent 1: protocol ip u32 {ports} flowid 1:{number}"]
    subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True, check=True)


@fixed_bug("stress-31", alone=True, needs=["iproute2"])
def case():
    fleet = FoundedFleet(service=changed_toy(0, CHECKS_LENGTH))
    detector = fleet.split()[1][0]
    fleet.confirm(untrimmable_bug(0, 8))
    shape_links(fleet.hosts)

    def is_confirmed(number, size):
        assert detector.keeps(untrimmable_bug(number, size))
        return within(20, lambda: detector.blocks(untrimmable_bug(number, 8)), 0.2)

    assert is_confirmed(1, 15_000)
    assert is_confirmed(2, 60_000)
    expect(is_confirmed(3, 34_000), "the exploit of 34 KB is confirmed")
