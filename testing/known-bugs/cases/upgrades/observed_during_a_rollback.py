"""A rollback undoes an `observe off --entry` that is given while it waits for the hosts.

Trigger: a renamed bug got an entry on each of two builds, and was revoked and allowed. It is signed again on the newer
alone, and observed. The observation is ended while a rollback waits for a host that is slow to load the build.
Control: the same command holds on the old build if it is given before the rollback.
Before the fix: both commands exit with 0, and the old build only observes the bug.
It runs alone because nothing shows that the rollback has begun its wait.
"""

import time

from rig.fleet import FoundedFleet
from rig.program import PATIENCE, each, spawn, wait_for
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign, with_approvals

A = overrun("A")


@fixed_bug("tools-423", alone=True)
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "A")])

    def blocks_after_a_rollback(is_ended_meanwhile):
        fleet = FoundedFleet(hosts=7, service=old)
        with_approvals(fleet, "upgrade", new)
        entry = sign(fleet, A)
        for words in ["revoke", entry], ["allow", entry], ["retire", "app", "--older"]:
            with_approvals(fleet, *words)
        entry = sign(fleet, A)
        with_approvals(fleet, "observe", "app", "on", "--entry", entry)
        host, *_, slow = fleet.split()[1]
        if not is_ended_meanwhile:
            with_approvals(fleet, "observe", "app", "off", "--entry", entry)
        with slow.hold_up_module(old):
            height = host.height()
            rollback = spawn("upgrade", old, "--config", fleet.config)
            if is_ended_meanwhile:
                wait_for(lambda: host.height() > height)
                time.sleep(2)
                fleet.command("observe", "app", "off", "--entry", entry)
        assert rollback.wait(PATIENCE) == 0, rollback.said()
        fleet.settle()
        return host.verdict(A)["verdict"] == "block"

    assert blocks_after_a_rollback(False)
    expect(blocks_after_a_rollback(True), "`observe off` holds on the old build")
