"""A host whose outer port changes, while its IP address stays, never finds the fleet again.

Trigger: NAT gives a running host another port, and closes the old one. Nobody records that.
Control: a host whose IP address changes along with its port finds the fleet by itself.
Before the fix: the first host gets no new signature.
"""

import subprocess

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug


def publish(host, ip, port):
    """The host's datagrams now come from this address, and only those that are sent there reach it."""
    own_ip, own_port = host.address
    rules = f"""table ip {host.name} {{ chain output {{
        type filter hook output priority 0;
        udp dport {own_port} drop;
        ip daddr {ip} udp dport {port} ip daddr set {own_ip} udp dport set {own_port};
        udp sport {own_port} ip saddr set {ip} udp sport set {port};
    }}; }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


@fixed_bug("record-221", needs=["nftables"])
def case():
    fleet = FoundedFleet()
    detector, _, control, host = fleet.split()[1]
    fleet.confirm(bug(1))
    publish(host, fleet.ip, 7600)
    publish(control, "127.0.9.9", 7601)
    wait_for(lambda: detector.keeps(bug(2)))
    wait_for(lambda: control.is_ready() and control.blocks(bug(2)))
    expect(eventually(lambda: host.blocks(bug(2))), "the host gets a new signature at its new port")
