"""`cordon status --wait` exits with 0 while it prints that the fleet is not healthy.

Trigger: one host has an override.
Control: without the override the command succeeds, and with it `cordon status` fails.
Before the fix: `--wait` still succeeds.
"""

from rig.fleet import FoundedFleet
from rig.program import cordon, wait_for
from rig.verdict import expect, fixed_bug


@fixed_bug("operator-30")
def case():
    fleet = FoundedFleet()
    fleet.command("status", "--wait")
    cordon("override", "--everything", "--config", fleet.hosts[0].config)
    wait_for(lambda: fleet.query("status")["overridden"])
    assert fleet.attempt("status").returncode == 1
    done = fleet.attempt("status", "--wait")
    assert "NOT HEALTHY" in done.stdout
    expect(done.returncode == 1, "an unhealthy fleet gives exit status 1")
