"""An attack has no record if its sidecar ends before an agent has taken it, and its service does not start again.

Trigger: the server's unit is stopped while the agent is down.
Control: the attack is logged once a server of that service runs again.
Expected failure: until then it is not.
"""

import os
import signal
from contextlib import suppress

from rig.names import NAME, helpers, names_fleet
from rig.program import wait_for
from rig.servers import Server, armed_server
from rig.verdict import eventually, expect, open_bug


@open_bug("clients-5", "K25")
def case():
    fleet, folder = names_fleet()
    fleet.confirm(NAME)
    host = fleet.split()[1][1]
    ended = armed_server(host, folder)
    host.stop()
    earlier = len(host.said())

    def is_logged():
        return "do_NAME" in host.said()[earlier:]

    assert not ended.serves(NAME)
    for process in ended.process.pid, *helpers():
        with suppress(ProcessLookupError):
            os.kill(process, signal.SIGTERM)
    wait_for(lambda: not helpers())
    host.start()
    fleet.settle()
    expect(eventually(is_logged), "the ended server's attack is logged")
    Server(host, folder)
    wait_for(is_logged)
