"""A server stops an attack while its agent is stuck, and its unit is then stopped. The agent later wakes.

Trigger: the server cannot write to `/dev/shm`.
Control: the same server's earlier attack, beside a running agent, is logged.
Without the fix: the later attack is never logged.
"""

import os
import signal
from contextlib import suppress

from rig.names import NAME, TOWN, has_unread_message, helpers, names_fleet, signatures
from rig.program import wait_for
from rig.servers import Server
from rig.verdict import eventually, expect, fixed_bug

READ_ONLY = "unshare", "--mount", "sh", "-c", 'mount -o remount,bind,ro /dev/shm && exec "$@"', "sh"


@fixed_bug("clients-400", needs=["iproute2"])
def case():
    fleet, folder = names_fleet()
    fleet.confirm(NAME)
    fleet.confirm(TOWN)
    host = fleet.split()[1][1]
    server = Server(host, folder, prefix=READ_ONLY)
    wait_for(lambda: signatures(host) == [2])

    def is_logged(function):
        return any('"client"' in line and function in line for line in host.said().splitlines())

    assert not server.serves(TOWN)
    wait_for(lambda: is_logged("do_TOWN"))
    host.signal(signal.SIGSTOP)
    wait_for(lambda: has_unread_message(host))
    assert not server.serves(NAME)
    for process in server.process.pid, *helpers():
        with suppress(ProcessLookupError):
            os.kill(process, signal.SIGTERM)
    wait_for(lambda: not helpers())
    host.signal(signal.SIGCONT)
    expect(eventually(lambda: is_logged("do_NAME")), "the attack is logged")
