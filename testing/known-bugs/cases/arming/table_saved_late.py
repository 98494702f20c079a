"""An agent that has seen no server saves a new signature late, so a server that starts after a crash lacks it.

Trigger: every agent is killed as soon as all enforce the signature.
Control: an agent that is stopped cleanly has saved it.
Expected failure: on some hosts, a server that starts with no agent serves the exploit.
"""

from rig.host import Host
from rig.names import TOWN, names_fleet
from rig.program import each, wait_for
from rig.servers import Server
from rig.verdict import expect, fixed_bug


@fixed_bug("K16", alone=True)
def case():
    fleet, folder = names_fleet(hosts=150)
    assert fleet.split()[1][0].keeps(TOWN)
    wait_for(lambda: all(each(Host.height, fleet.hosts)))
    each(Host.kill, fleet.hosts[1:])
    fleet.hosts[0].stop()
    assert not Server(fleet.hosts[0], folder).serves(TOWN)
    expect(not any(Server(host, folder).serves(TOWN) for host in fleet.hosts[1:]), "every new server is armed")
