"""A host that is still loading an upgrade's build answers 503, once a new bug is confirmed on that build.

Trigger: the host gets the build a second after it is asked about a harmless request and an exploit.
Control: it says that it lacks the build when it is asked.
Before the fix: both get 503.
"""

import threading

from rig.fleet import LabFleet
from rig.program import each, spawn, wait_for
from rig.services import bug, changed_toy, fixing
from rig.verdict import expect, fixed_bug


@fixed_bug("outside-33", alone=True)
def case():
    old, new = changed_toy(0, fixing(2)), changed_toy(1)
    fleet = LabFleet(services=[old])
    host, other, *_ = fleet.split()[1]
    fleet.confirm(bug(1))
    compiling = host.hold_up_module(new)
    spawn("upgrade", new, "--config", fleet.config)  # It waits for every host to have the module.
    wait_for(lambda: other.detect(bug(2))[0] in (200, 202) and other.blocks(bug(2)))
    wait_for(lambda: host.status().get("not_ready_because") == "no_module")
    threading.Timer(1, compiling.close).start()
    replies = each(host.check, [bug(2, slot=3), bug(2)])
    expect([it.get("verdict") for it in replies] == ["allow", "block"], "each request gets its verdict")
