"""The whole input of a trimmed exploit outlasts its host's restart, and an upgrade does not guess without it.

Trigger: the guard meets one exploit of 300 KB, and a detector reports another. The new build has the first bug only for
requests of over 100 KB, and has fixed the second. The host that captured them is down during the first attempt to upgrade.
Control: both exploits are blocked before the upgrade, and only the first trips the new build.
Before the fix: the first attempt calls both bugs fixed.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import MOVED, bug, changed_toy, fixing, replay
from rig.verdict import expect, fixed_bug


@fixed_bug("outside-22")
def case():
    changes = [0], [1, ("    sink = 1;", "    if (size < 100000) return 0;"), fixing(2), MOVED]
    old, new = each(lambda it: changed_toy(*it, max_request_bytes=1 << 20), changes)
    fleet, (met, detected) = FoundedFleet(service=old), (bug(n).ljust(300_000, b".") for n in (1, 2))
    host, other, *_ = fleet.split()[1]
    assert replay(new, met)["faults"] and not replay(new, detected).get("faults")
    wait_for(lambda: host.keeps(detected))
    wait_for(lambda: host.check(met, report=True).get("entry") and host.check(detected).get("entry"))
    fleet.settle()
    host.stop()

    refused = fleet.attempt("upgrade", new)
    expect(refused.stderr.count("may be trimmed") == 2 and other.blocks(met), "the old build stays active")
    host.start()
    wait_for(host.is_ready)
    fleet.command("upgrade", new)
    fleet.settle()
    expect(other.blocks(met), "the exploit that still works stays blocked")
