"""`cordon events` never prints the attacks between two restarts of an agent that is cut off.

Trigger: the server stops an attack after the first restart, and the host keeps its record.
Control: the attacks before the first restart and after the second are printed.
Expected failure: the feed goes from the last start that it knew straight to the newest.
"""

from rig.names import NAME, TOWN, attack_feed, names_fleet, signatures
from rig.network import cut, heal
from rig.program import wait_for
from rig.servers import armed_server
from rig.verdict import eventually, expect, fixed_bug


def restart(host):
    host.stop()
    host.start()
    wait_for(lambda: signatures(host) == [2])


@fixed_bug("clients-21", needs=["nftables"])
def case():
    fleet, folder = names_fleet()
    fleet.confirm(NAME)
    fleet.confirm(TOWN)
    server, attacks = armed_server(host := fleet.split()[1][1], folder), attack_feed(fleet)
    wait_for(lambda: not server.serves(TOWN) and attacks(), every=1)
    cut([host])
    restart(host)
    assert not server.serves(NAME)
    wait_for(lambda: b"do_NAME" in (host.data / "stops").read_bytes())
    restart(host)
    heal()
    assert not server.serves(TOWN)
    wait_for(lambda: len({it["id"].split("-")[1] for it in attacks()}) > 1)
    expect(eventually(lambda: any(it["function"] == "do_NAME" for it in attacks())), "the attack between is printed")
