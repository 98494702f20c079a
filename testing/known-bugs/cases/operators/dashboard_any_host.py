"""The dashboard answers under any name, so a web page that rebinds its own name to 127.0.0.1 can read it.

Trigger: a request whose `Host` is the attacker's.
Control: the same request with `Host: 127.0.0.1` is answered.
Without the fix: the attacker's gets 200, and the fleet's state.
"""

import re

from rig.clients import ask
from rig.fleet import FoundedFleet
from rig.program import spawn, wait_for
from rig.verdict import expect, fixed_bug


@fixed_bug("operator-27")
def case():
    dashboard = spawn("dashboard", "--config", FoundedFleet().config, "--listen", "127.0.0.1:0")
    port = int(wait_for(lambda: re.search(r"127.0.0.1:(\d+)/", dashboard.said()))[1])

    def status_as(name):
        return ask(port, f"GET /state HTTP/1.1\r\nHost: {name}:{port}\r\n\r\n".encode())

    wait_for(lambda: status_as("127.0.0.1") == 200)
    expect(status_as("attacker.example") != 200, "the dashboard refuses a foreign name")
