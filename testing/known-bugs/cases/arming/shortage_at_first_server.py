"""An agent that is short of descriptors as its first server connects never serves any server.

Trigger: the agent has one free descriptor at that moment.
Control: it says that it could not serve its servers.
Before the fix: it did not try again.
"""

import itertools
import os
import resource

from rig.names import names_fleet, signatures
from rig.program import wait_for
from rig.servers import Server
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("clients-37", alone=True)
def case():
    fleet, folder = names_fleet()
    host = fleet.split()[1][0]
    free = next(number for number in itertools.count() if not os.path.lexists(f"/proc/{host.pid}/fd/{number}"))
    usual = resource.prlimit(host.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (free + 1, usual[1]))
    Server(host, folder)
    wait_for(lambda: "cannot serve this host's servers" in host.said())
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, usual)
    expect(eventually(lambda: signatures(host) == [0]), "the server is linked once the shortage is over")
