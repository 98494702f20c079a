"""A user's 129th server on a host gets no signature, and the status calls its service protected.

Trigger: 128 other sidecars of the same user are linked.
Control: the service is protected before that server starts.
Before the fix: that server served the exploit, and nothing showed it.
"""

from rig.names import TOWN, names_fleet, signatures
from rig.program import each, wait_for
from rig.servers import Server
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("clients-4")
def case():
    fleet, folder = names_fleet()
    host = fleet.split()[1][1]
    each(lambda number: Server(host, folder, "never" if number else "always"), range(128), threads=4)
    wait_for(lambda: len(signatures(host)) == 128 and fleet.query("status")["protected"])
    last = Server(host, folder)
    fleet.confirm(TOWN)
    expect(eventually(lambda: not last.serves(TOWN)), "the last server stops the exploit")
    wait_for(lambda: signatures(host) == [1] * 128)
    expect(eventually(lambda: not fleet.query("status")["protected"]), "the status does not vouch for it")
