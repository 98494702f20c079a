"""A stranger completes a move that its host has abandoned.

Trigger: `cordon join` with a new address is interrupted, and a stranger has seen its query. The token is live.
Control: `cordon join` with the old address then succeeds, and the host is at that address. With no such run, a replay works.
Before the fix: the stranger sends the query again, and the host is moved to an address that it does not use.
"""

from rig.fleet import FoundedFleet
from rig.joins import overhear, send_again
from rig.program import wait_for
from rig.verdict import expect, fixed_bug, never


@fixed_bug("operator-15")
def case():
    fleet = FoundedFleet()
    token = fleet.command("token", "create", "--datacenter", "home", "--uses", 10).strip()

    def address():
        return next(host["address"] for host in fleet.query("host", "list") if host["name"] == "h8")

    assert fleet.join(token, 8).returncode == 0
    old = address()
    fleet.stop()
    query = overhear(fleet, token, 8, "127.9.9.9:7500")
    for host in fleet.hosts:
        host.start()
    fleet.settle()
    assert fleet.join(token, 8).returncode == 0 and address() == old
    send_again(fleet, query)
    expect(never(lambda: address() != old), "a host stays at the address that its last `cordon join` gave")

    fleet.stop()
    query = overhear(fleet, token, 8, "127.9.9.9:7500")
    for host in fleet.hosts:
        host.start()
    fleet.settle()
    wait_for(lambda: send_again(fleet, query) or address() != old)
