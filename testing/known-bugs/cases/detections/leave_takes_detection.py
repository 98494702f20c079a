"""`cordon host leave` removes the only host that has a detection.

Trigger: a host keeps a detection while it is cut off from the other hosts, and an operator removes it. Nobody sends the input again.
Control: the bug was not confirmed when the command began, and the command succeeds.
Before the fix: the command returns at once, and the bug never gets a signature.
"""

from rig.fleet import FoundedFleet
from rig.network import filter_input, heal
from rig.program import spawn, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("agent-17", needs=["nftables"])
def case():
    fleet = FoundedFleet()
    leaver, other, *_ = fleet.split()[1]
    port, ports = leaver.address[1], "{" + ",".join(str(host.address[1]) for host in fleet.hosts) + "}"
    filter_input(f"udp dport {port} udp sport {ports} drop; udp sport {port} udp dport {ports} drop;")
    wait_for(lambda: "kept" in leaver.detect(bug(1))[1])
    leave = spawn("host", "leave", leaver.name, "--config", fleet.config)
    wait_for(lambda: leave.poll() is not None or "not confirmed" in leave.said())
    assert not other.blocks(bug(1))
    heal()
    assert leave.wait() == 0, leave.said()
    leaver.kill()
    expect(eventually(lambda: other.blocks(bug(1))), "a detection that was kept gets a signature")
