"""A service that only observes has its requests refused by a host that lacks its module.

Trigger: the service has a signature, and an upgrade replaces its build. One host misses that, and is then slow to compile the new module.
Control: that host allows the request before the upgrade, and the others allow it afterwards.
Before the fix: it answers 503.
"""

import signal

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug

HARMLESS = bug(1, slot=3)


@fixed_bug("agent-24")
def case():
    old, new = toy(0), toy(1)
    fleet = LabFleet(services=[old])
    host, other, *_ = fleet.split()[1]
    fleet.confirm(bug(1))
    fleet.command("observe", "toy", "on")
    wait_for(lambda: "would_block" in host.check(bug(1)) and host.check(HARMLESS) == {"verdict": "allow"})
    _compiling = host.hold_up_module(new)
    host.signal(signal.SIGSTOP)
    fleet.command("upgrade", new)
    fleet.command("retire", "toy", "--older")
    host.signal(signal.SIGCONT)
    wait_for(lambda: host.status().get("not_ready_because") == "no_module")
    wait_for(lambda: other.check(HARMLESS) == {"verdict": "allow"})
    expect(eventually(lambda: host.check(HARMLESS) == {"verdict": "allow"}), "a harmless request is allowed")
