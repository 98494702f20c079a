"""An agent with an empty `data` keeps no record of the attacks that it hears of before it has caught up.

Trigger: the server stops an attack while its agent is down. The agent returns cut off, and without its log.
The server then ends.
Control: the agent logs the attack.
Before the fix: the attack never had a record.
"""

import shutil

from rig.names import TOWN, helpers, late_names_fleet
from rig.network import cut, heal
from rig.program import wait_for
from rig.servers import armed_server
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("clients-7", "clients-66", needs=["nftables"])
def case():
    fleet, folder = late_names_fleet()
    fleet.confirm(TOWN)
    host = fleet.split()[1][0]
    server = armed_server(host, folder)
    host.stop()
    shutil.rmtree(host.data)
    assert not server.serves(TOWN)
    cut([host])
    earlier = host.said().count("blocked a request")
    host.start()
    wait_for(lambda: host.said().count("blocked a request") > earlier)
    server.process.kill()
    wait_for(lambda: not helpers())
    heal()
    stops = host.data / "stops"
    expect(eventually(lambda: stops.exists() and b"do_TOWN" in stops.read_bytes()), "the attack has its record")
