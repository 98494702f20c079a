"""A host with no `listen` is moved to another port of an address that NAT forwards to it, and never listens there.

Trigger: `cordon host update` gives it that address. It is then restarted, and later moved to a port of its own address.
Control: the host gets signatures before the move, and after the last one.
Without the fix: it stays at the address with which it joined, and gets no new signature.
"""

import subprocess

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug

PRIVATE, PUBLIC, NEW_PORT = "10.0.0.1", "192.0.2.1", 7600


def forward(ip, old_port):
    """Datagrams for the public address reach `ip`, the host's own come from that address, and its old port is closed.

    Datagrams for the old port are not tracked. If they were, the host's next one would count as a reply, and keep its source.
    """
    rules = f"""table ip nat {{
        chain untracked {{ type filter hook output priority -300; udp dport {old_port} notrack; }};
        chain output {{ type nat hook output priority -100; ip daddr {PUBLIC} dnat to {ip}; }};
        chain leaving {{ type nat hook postrouting priority 100; udp sport {old_port} snat to {PUBLIC}; }};
        chain input {{ type filter hook input priority 0; udp dport {old_port} drop; }};
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


@fixed_bug("operator-36", needs=["nftables"])
def case():
    subprocess.run(["ip", "route", "add", PUBLIC, "dev", "lo"], check=True)
    subprocess.run(["ip", "address", "add", PRIVATE, "dev", "lo"], check=True)
    fleet = FoundedFleet(ip=PRIVATE)
    other, *_, host = fleet.split()[1]
    fleet.confirm(bug(1))
    fleet.command("host", "update", host.name, "--address", f"{PUBLIC}:{NEW_PORT}")
    fleet.settle()
    forward(fleet.ip, host.address[1])
    for number, when in (2, "while it runs"), (3, "after a restart"):
        wait_for(lambda: other.keeps(bug(number)))
        wait_for(lambda: other.blocks(bug(number)))
        expect(eventually(lambda: host.blocks(bug(number))), f"the host is reached at its new address {when}")
        host.stop()
        host.start()
    wait_for(host.is_ready)
    fleet.command("host", "update", host.name, "--address", f"{fleet.ip}:{NEW_PORT}")
    wait_for(lambda: f"{fleet.ip}:{NEW_PORT}" in host.said())
    fleet.confirm(bug(4))
