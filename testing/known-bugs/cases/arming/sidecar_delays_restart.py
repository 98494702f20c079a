"""A unit takes 30 s to stop, if its sidecar has a report for an agent that is down.

Trigger: every process of the unit gets SIGTERM, as from systemd, or another `KillSignal`.
Control: the detector has stopped an attack, and has a sidecar.
Before the fix: the sidecar ignored the signal.
"""

import os
import signal

from rig.names import TOWN, helpers, names_fleet
from rig.program import timed, wait_for
from rig.servers import Server
from rig.verdict import expect, fixed_bug


@fixed_bug("clients-11", "clients-64", alone=True)
def case():
    fleet, folder = names_fleet()
    for host, stop in zip(fleet.hosts, (signal.SIGTERM, signal.SIGQUIT), strict=False):
        server = Server(host, folder, "always")
        host.stop()
        assert not server.serves(TOWN) and helpers()
        server.process.terminate()
        for process in helpers():
            os.kill(process, stop)
        expect(timed(lambda: wait_for(lambda: not helpers())) < 5, f"{stop.name} ends the unit's processes within 5 s")
