"""An agent dies if the kernel cannot read a page of a file that it has mapped from its code cache.

Trigger: the files there are cut short under a running agent. That stands in for a read error on a page that is no longer
in memory, since the kernel answers both with SIGBUS. Then the agent is given requests.
Control: it goes on blocking if the same happens to its roster, which is outside that cache.
Before the fix: it dies, and its service has no guard.
"""

import os
import signal
import tomllib
from contextlib import suppress

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug


def survives_losing(host, files):
    assert files
    for file in files:
        # The kernel refuses this for the loader of a sandbox that is running.
        with suppress(OSError):
            os.truncate(file, 0)
    wait_for(lambda: host.blocks(bug(1)) or not host.is_alive())
    return host.is_alive()


@fixed_bug("agent-4")
def case():
    fleet = FoundedFleet()
    host = fleet.split()[1][-1]
    fleet.confirm(bug(1))
    assert survives_losing(host, [host.home / tomllib.loads(host.config.read_text())["roster"]])
    survives = survives_losing(host, [path for path in (host.keys / "code").rglob("*") if path.is_file()])
    assert survives or os.waitstatus_to_exitcode(os.waitpid(host.pid, 0)[1]) == -signal.SIGBUS
    expect(survives, "an agent whose disk fails goes on guarding")
