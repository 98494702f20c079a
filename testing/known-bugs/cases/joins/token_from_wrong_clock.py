"""A token's expiry comes from the operator's clock, and is judged by the members' clocks.

Trigger: `cordon token create --expires 1h` on a machine whose clock is two days ahead, and then two days behind.
Control: both commands succeed.
Before the fix: the first token lasts for two days, and the second has expired when it is printed.
"""

import time
from datetime import datetime

from rig.fleet import FoundedFleet
from rig.program import wrong_clock
from rig.verdict import expect, fixed_bug


@fixed_bug("operator-39")
def case():
    fleet = FoundedFleet()

    def create(days):
        return fleet.command("token", "create", "--datacenter", "home", "--expires", "1h", env=wrong_clock(days))

    create(2)
    (token,) = fleet.query("token", "list")
    left = datetime.fromisoformat(token["expires"]).timestamp() - time.time()
    expect(3000 < left < 3700, "a token lasts no longer than was asked")
    expect(fleet.join(create(-2).strip(), 8).returncode == 0, "a new token admits a host")
