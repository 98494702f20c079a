"""A large exploit and its evidence never cross a link that is slower than their sender.

Trigger: each host, and the operator, receives through 200 Mbit/s with 500 KB of queue. The exploit has 2 MiB.
Control: a short exploit is confirmed across the same links.
Expected failure: the large one is never confirmed, and `cordon audit` finds no evidence for it.
"""

import subprocess

from rig.fleet import FoundedFleet
from rig.services import bug, changed_toy
from rig.verdict import eventually, expect, fixed_bug


def shape_links(hosts):
    rules = ["qdisc add dev lo root handle 1: htb default 1"]
    for number in range(1, len(hosts) + 2):
        rules += [f"class add dev lo parent 1: classid 1:{number} htb rate 200mbit burst 32k cburst 32k quantum 1500"]
        rules += [f"qdisc add dev lo parent 1:{number} bfifo limit 500k"]
    for number, host in enumerate(hosts, 2):
        port = host.address[1]
        rules += [f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{number}"]
    subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True, check=True)


def exploit(number, size):
    return size.to_bytes(4, "big") + bug(number).rjust(size - 4, b".")


@fixed_bug("stress-2", "stress-13", needs=["iproute2"])
def case():
    checks_length = ("    sink = 0;", "    if (size < 4 || size != (data[1] << 16 | data[2] << 8 | data[3])) return 0;")
    fleet = FoundedFleet(service=changed_toy(0, checks_length, max_request_bytes=2 << 20))
    shape_links(fleet.hosts)
    fleet.confirm(exploit(0, 8))

    detector = fleet.split()[1][0]
    expect(eventually(lambda: detector.detect(exploit(1, 2 << 20))[0] in (200, 202)), "the large exploit is confirmed")
    fleet.confirm(exploit(1, 8))
    expect(fleet.attempt("audit").returncode == 0, "the audit finds its evidence")
