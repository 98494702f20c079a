"""An approval trusts the check that was made for the draft.

Trigger: a bug is confirmed after an upgrade that renames it was drafted. A server starts after a retirement was.
Control: both commands are drafted, and the retirement is approved with --force.
Before the fix: the new build becomes the newest without the signature, and the running server is disarmed.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import app, linked_server, overrun, sign


@fixed_bug("tools-3", "tools-22", "tools-23")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "A")])
    fleet = FoundedFleet(hosts=7, service=old)
    fleet.add_bob()
    draft = fleet.draft("upgrade", new)
    sign(fleet, overrun("A"))
    fleet.attempt("approve", draft, by="bob")
    fleet.command("status", "--wait")
    expect(all(host.blocks(overrun("A")) for host in fleet.hosts), "the newest build has every signature")

    fleet.attempt("approve", fleet.draft("upgrade", new), by="bob")
    fleet.settle()
    server = linked_server(fleet.hosts[0], new)
    expect(eventually(lambda: not server.serves(overrun("A"))), "so has a build that is only approved")
    server.process.kill()
    wait_for(lambda: fleet.hosts[0].status().get("servers") == [])

    draft = fleet.draft("retire", "app")
    linked_server(fleet.hosts[0], old)
    refusal = fleet.attempt("approve", draft, by="bob")
    expect("servers still run" in refusal.stderr, "a service that runs is not retired")
    assert refusal.returncode == 0 or fleet.command("approve", draft, "--force", by="bob")
