"""A request during an import gets a revoked bug signed under its older name, and the import does not notice.

Trigger: two builds name the bug differently. An older server gets the request just after the import's first entry.
Control: the import succeeds.
Before the fix: that server then stops the request, if it came between the import's plan and its move.
"""

import time

from rig.fleet import FoundedFleet
from rig.program import WORK, spawn, wait_for
from rig.verdict import expect, fixed_bug
from rig.versions import app, linked_server, overrun, sign


def is_served_after_import(old, new, delay):
    fleet = FoundedFleet(hosts=7, service=old)
    fleet.command("upgrade", new)
    fleet.settle()
    host = fleet.split()[1][0]
    server, height = linked_server(host, old, detect="always"), host.height()
    time.sleep(1)
    command = spawn("import", WORK / "export", "--config", fleet.config)
    wait_for(lambda: host.height() > height, every=0.002)
    time.sleep(delay)
    server.serves(overrun("B"))
    assert command.wait() == 0, command.said()
    fleet.settle()
    time.sleep(2)
    is_served = server.serves(overrun("B"))
    fleet.stop()
    return is_served


@fixed_bug("tools-58", alone=True)
def case():
    old, new = app(0), app(1, "B")
    lost = FoundedFleet(hosts=7, service=old)
    lost.command("revoke", sign(lost, overrun("B")))
    lost.command("upgrade", new)
    lost.command("audit", "--export", WORK / "export")
    lost.stop()
    delays = 0, 0.01, 0.02, 0.03, 0.045, 0.06, 0.08, 0.1, 0.13, 0.17
    expect(all(is_served_after_import(old, new, delay) for delay in delays), "the bug stays revoked")
