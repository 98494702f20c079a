"""A stranger replays a request to join that was never granted, and moves a host or brings a removed one back.

Trigger: the stranger saw an unencrypted query of a repeated or interrupted `cordon join`, and the token is still live.
Control: before the replay, the host is at its new address, and the removed host is not enrolled.
Before the fix: the first goes back to its old address, and the second is enrolled again.
"""

from rig.fleet import FoundedFleet
from rig.joins import overhear, send_again
from rig.program import wait_for
from rig.verdict import expect, fixed_bug, never


@fixed_bug("operator-15")
def case():
    fleet = FoundedFleet()
    token = fleet.command("token", "create", "--datacenter", "home", "--uses", 10).strip()

    def address_of(name):
        return next((host["address"] for host in fleet.query("host", "list") if host["name"] == name), None)

    assert fleet.join(token, 8).returncode == 0
    query, new = overhear(fleet, token, 8), "127.9.9.9:7500"
    assert fleet.join(token, 8, address=new).returncode == 0
    wait_for(lambda: address_of("h8") == new)
    send_again(fleet, query)
    expect(never(lambda: address_of("h8") != new), "a host stays at the address to which it moved")

    query = overhear(fleet, token, 9)
    assert fleet.join(token, 9).returncode == 0
    fleet.command("host", "leave", "h9")
    assert not address_of("h9")
    send_again(fleet, query)
    expect(never(lambda: address_of("h9")), "a removed host stays out")
