"""A host answers `kept` between the wait of `cordon host leave` and its entry, and takes the detection with it.

Trigger: the sealed command is delayed on its way to the members, and the host is cut off. A detector sends
its input to another host unless this one takes it.
Control: before the command, the cut-off host keeps a detection, which gets its signature. The command succeeds.
"""

import subprocess

from rig.fleet import FoundedFleet
from rig.network import filter_input, heal
from rig.program import spawn, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug


def nft(*words):
    return subprocess.run(["nft", *words], capture_output=True, text=True, check=True).stdout


@fixed_bug("K24", needs=["nftables"])
def case():
    fleet = FoundedFleet()
    leaver, other, *_ = fleet.split()[1]
    port, ports = leaver.address[1], "{" + ",".join(str(host.address[1]) for host in fleet.hosts) + "}"
    cut_off = f"udp dport {port} udp sport {ports} drop; udp sport {port} udp dport {ports} drop;"
    filter_input(cut_off)
    wait_for(lambda: "kept" in leaver.detect(bug(1))[1])
    leave = spawn("host", "leave", leaver.name, "--config", fleet.config)
    wait_for(lambda: "not confirmed" in leave.said())

    # Of all that the operator sends from here on, only the sealed command is this long.
    rule = f"udp sport != {ports} udp dport {ports} udp length > 150 counter drop"
    nft(f"table inet held {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
    nft("delete table inet cut")
    wait_for(lambda: other.blocks(bug(1)))
    wait_for(lambda: "packets 0 " not in nft("list table inet held"))

    filter_input(cut_off)
    is_taken = leaver.keeps(bug(2))
    assert leave.poll() is None, leave.said()
    nft("delete table inet held")
    assert leave.wait() == 0, leave.said()
    leaver.kill()
    heal()
    wait_for(lambda: is_taken or other.keeps(bug(2)))
    expect(eventually(lambda: other.blocks(bug(2))), "the detection gets a signature")
