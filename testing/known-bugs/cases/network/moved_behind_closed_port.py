"""A host that was moved behind NAT is answered at its old address, although that has been closed.

Trigger: the host has no `listen`. Its datagrams still come from the old address, and a firewall drops all that go there.
Control: it gets signatures before the move, and again once `listen` has the new port.
Without the fix: in between it does not become ready.
"""

import subprocess

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug

PRIVATE, PUBLIC, NEW_PORT = "10.0.0.1", "192.0.2.1", 7600


@fixed_bug("operator-48", needs=["nftables"])
def case():
    subprocess.run(["ip", "route", "add", PUBLIC, "dev", "lo"], check=True)
    subprocess.run(["ip", "address", "add", PRIVATE, "dev", "lo"], check=True)
    fleet = FoundedFleet(ip=PRIVATE)
    other, *_, host = fleet.split()[1]
    fleet.confirm(bug(1))
    fleet.command("host", "update", host.name, "--address", f"{PUBLIC}:{NEW_PORT}")
    fleet.settle()
    host.stop()
    rules = f"""table ip nat {{
        chain output {{ type nat hook output priority -100; ip daddr {PUBLIC} dnat to {PRIVATE}; }};
        chain input {{ type filter hook input priority 0; udp dport {host.address[1]} drop; }};
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    host.start()
    wait_for(host.status)
    wait_for(lambda: other.keeps(bug(2)))
    wait_for(lambda: other.blocks(bug(2)))
    expect(eventually(host.is_ready), "the host is reached at its new address")
    expect(eventually(lambda: host.blocks(bug(2))), "it gets the new signature there")
    host.restart(listen=f"{PRIVATE}:{NEW_PORT}")
    wait_for(lambda: host.blocks(bug(2)))
