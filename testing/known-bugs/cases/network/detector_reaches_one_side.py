"""A detection is not confirmed while its host reaches only the members, or only the hosts with no seat.

Trigger: a firewall drops that host's packets to and from the other group.
Control: the host stays ready, and the detection is confirmed once the firewall is gone.
Expected failure: no host blocks the exploit until then.
"""

from rig.fleet import FoundedFleet
from rig.network import filter_input, heal
from rig.program import each, wait_for
from rig.services import bug, toy
from rig.verdict import eventually, expect, open_bug


@open_bug("core-402", needs=["nftables"])
def case():
    service, detectors = toy(), []
    fleets = [FoundedFleet(service=service) for _ in range(2)]
    for side, fleet in enumerate(fleets):
        detectors.append(host := fleet.split()[1][0])
        port, far = host.address[1], ",".join(str(it.address[1]) for it in fleet.split()[side])
        for near_end, far_end in ("dport", "sport"), ("sport", "dport"):
            filter_input(f"ip daddr {fleet.ip} udp {near_end} {port} udp {far_end} {{{far}}} drop;")
    each(lambda host: wait_for(lambda: host.keeps(bug(1))), detectors)
    members = [fleet.split()[0][0] for fleet in fleets]
    are_blocked = each(lambda host: eventually(lambda: host.blocks(bug(1))), members)
    wait_for(lambda: all(host.is_ready() for host in detectors))
    expect(are_blocked[0], "a host that reaches no member gets its detection confirmed")
    expect(are_blocked[1], "so does one that reaches only members")
    heal()
    wait_for(lambda: all(host.blocks(bug(1)) for host in members))
