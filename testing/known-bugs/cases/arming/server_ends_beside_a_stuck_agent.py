"""A server stops an attack while its agent is stuck. The agent is later killed, and started again.

Trigger: the server's unit is stopped before that.
Control: another server, which runs on, has its attack logged.
Without the fix: the ended server's attack is never logged, though its service runs again.
"""

import os
import signal
from contextlib import suppress

from rig.names import NAME, TOWN, has_unread_message, helpers, names_fleet
from rig.program import wait_for
from rig.servers import Server, armed_server
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("clients-381", needs=["iproute2"])
def case():
    fleet, folder = names_fleet()
    fleet.confirm(NAME)
    fleet.confirm(TOWN)
    host = fleet.split()[1][1]
    ended = armed_server(host, folder)
    host.signal(signal.SIGSTOP)
    wait_for(lambda: has_unread_message(host))
    earlier = len(host.said())
    assert not ended.serves(NAME)
    for process in ended.process.pid, *helpers():
        with suppress(ProcessLookupError):
            os.kill(process, signal.SIGTERM)
    wait_for(lambda: not helpers())
    assert not Server(host, folder).serves(TOWN)
    host.kill()
    host.start()
    wait_for(lambda: "do_TOWN" in host.said()[earlier:])
    expect(eventually(lambda: "do_NAME" in host.said()[earlier:]), "the ended server's attack is logged")
    expect(host.said()[earlier:].count("do_NAME") == 1, "it is logged once")
