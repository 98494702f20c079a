"""While a host lacks a service's module, a revocation does not reach its running server.

Trigger: the module's file is lost, and the host's network drops the large datagrams that would bring it back.
Control: the host logs the revocation.
Before the fix: the sidecar put the signature back.
"""

import shutil

from rig.names import TOWN, late_names_fleet, signatures
from rig.network import filter_input
from rig.program import wait_for
from rig.servers import armed_server
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("clients-38", needs=["nftables"])
def case():
    fleet, folder = late_names_fleet()
    entry, host = fleet.confirm(TOWN), fleet.split()[1][0]
    server = armed_server(host, folder)
    host.stop()
    shutil.rmtree(host.data / "modules")
    filter_input(f"udp dport {host.address[1]} udp length > 1000 drop;")
    host.start()
    wait_for(lambda: host.status().get("not_ready_because") == "no_module" and signatures(host) == [1])
    assert not server.serves(TOWN)
    fleet.command("revoke", entry)
    wait_for(lambda: host.height() > entry)
    expect(eventually(lambda: server.serves(TOWN)), "the server obeys the revocation")
