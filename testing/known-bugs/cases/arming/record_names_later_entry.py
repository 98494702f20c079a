"""The record of an attack names an entry that came after the attack.

Trigger: the signature that stopped it is revoked, allowed and confirmed again.
Control: the record first names the right entry.
Without the fix: `cordon explain` looks the entry up anew.
"""

from rig.names import TOWN, attack_feed, names_fleet
from rig.program import wait_for
from rig.servers import armed_server
from rig.verdict import expect, fixed_bug


@fixed_bug("clients-29")
def case():
    fleet, folder = names_fleet()
    entry = fleet.confirm(TOWN)
    server, attacks = armed_server(fleet.hosts[0], folder), attack_feed(fleet)
    record = wait_for(lambda: not server.serves(TOWN) and attacks(), every=1)[0]
    assert record["entry"] == entry
    fleet.command("revoke", entry)
    fleet.command("allow", entry)
    fleet.settle()
    assert fleet.confirm(TOWN) > entry
    expect(fleet.query("explain", record["id"])["attack"]["entry"] == entry, "the record keeps its entry")
