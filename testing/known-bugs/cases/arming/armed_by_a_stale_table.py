"""The agent's thread that sends tables to servers is stuck, and the rest of the agent goes on.

Trigger: a new signature is confirmed.
Control: until then, the server counts as armed.
Without the fix: it still does, and `cordon status` calls the fleet healthy, while the server passes the new attack.
"""

import re

from rig.engine import hang_thread
from rig.names import NAME, TOWN, names_fleet
from rig.program import wait_for
from rig.servers import armed_server
from rig.verdict import expect, fixed_bug


@fixed_bug("arming-640")
def case() -> None:
    fleet, folder = names_fleet()
    fleet.confirm(NAME)
    host = fleet.split()[1][1]
    server = armed_server(host, folder)

    def armed() -> int:
        return sum(map(int, re.findall(r"(?m)^cordon_servers_armed\S* (\d+)", host.call("/metrics")[1])))

    wait_for(armed)
    hang_thread(host, "servers")
    assert armed() == 1
    fleet.confirm(TOWN)
    assert server.serves(TOWN)
    expect(armed() == 0, "the server no longer counts as armed")
