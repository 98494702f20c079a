"""`cordon upgrade` exits with 0 for a build that never became the newest.

Trigger: the command is slow once its build is enrolled, and meanwhile another operator upgrades the same service.
Control: one of the two upgrades succeeds.
Before the fix: it exits with 0 although only the other operator's build became the newest.
"""

import signal

from rig.fleet import FoundedFleet
from rig.program import each, spawn, wait_for
from rig.services import MOVED, bug, changed_toy
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-22")
def case():
    first, hers, his = each(lambda it: changed_toy(*it), [[0], [1, MOVED], [2]])
    fleet = FoundedFleet(service=first)
    fleet.confirm(bug(1))
    fleet.add_bob(threshold=1)
    member = fleet.split()[0][0]
    height = member.height()
    upgrade = spawn("upgrade", hers, "--config", fleet.config)
    wait_for(lambda: member.height() > height, every=0.0005)
    upgrade.send_signal(signal.SIGSTOP)
    other = fleet.attempt("upgrade", his, by="bob")
    upgrade.send_signal(signal.SIGCONT)
    codes = upgrade.wait(), other.returncode
    say(codes, upgrade.said())
    assert 0 in codes
    # Her first entry adds the build, and her second makes it the newest.
    entries = [it for it in fleet.query("log")["entries"] if it["kind"] == "add_build" and it["operators"] == ["alice"]]
    expect(codes[0] != 0 or len(entries) == 2, "an upgrade that was overtaken fails")
