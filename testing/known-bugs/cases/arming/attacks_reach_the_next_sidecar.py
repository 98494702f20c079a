"""An attack has no record if its server's sidecar ends before an agent has taken it.

Trigger: the server's unit is stopped while the agent is down.
Control: another server, which runs on, has its attack logged when the agent returns.
Without the fix: the first server's attack is never logged.
"""

import os
import signal
from contextlib import suppress

from rig.names import NAME, TOWN, helpers, names_fleet
from rig.program import wait_for
from rig.servers import Server, armed_server
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("clients-5", "K25")
def case():
    fleet, folder = names_fleet()
    fleet.confirm(NAME)
    fleet.confirm(TOWN)
    host = fleet.split()[1][1]
    ended = armed_server(host, folder)
    host.stop()
    earlier = len(host.said())
    assert not ended.serves(NAME)
    for process in ended.process.pid, *helpers():
        with suppress(ProcessLookupError):
            os.kill(process, signal.SIGTERM)
    wait_for(lambda: not helpers())
    assert not Server(host, folder).serves(TOWN)
    host.start()
    wait_for(lambda: "do_TOWN" in host.said()[earlier:])
    expect(eventually(lambda: "do_NAME" in host.said()[earlier:]), "the ended server's attack is logged")
    expect(host.said()[earlier:].count("do_NAME") == 1, "it is logged once")
