"""A host that is down when it is removed takes its detections with it.

Trigger: a host answers a detector with 202 while no other host runs, and is down when an operator removes it.
Control: the command warns of this, and the bug gets a signature once another host is started on the old disk.
Expected failure: until then it gets none, though the removed host is started again.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import each, summary, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, open_bug


@open_bug("agent-18", gates=True)
def case():
    fleet = FoundedFleet()
    leaver, heir, other, *_ = fleet.split()[1]
    rest = [host for host in fleet.hosts if host is not leaver]
    each(lambda host: host.kill(), rest)
    wait_for(lambda: leaver.detect(bug(1))[0] == 202)
    leaver.kill()
    each(lambda host: host.start(), rest)
    fleet.settle()
    done = fleet.attempt("host", "leave", leaver.name)
    assert done.returncode == 0 and "keep its disk" in done.stderr, summary(done)
    fleet.settle()
    leaver.start()
    expect(eventually(lambda: other.blocks(bug(1))), "a detection that got 202 gets a signature")

    leaver.kill()
    heir.stop()
    shutil.rmtree(heir.data)
    shutil.copytree(leaver.data, heir.data)
    shutil.copy(leaver.keys / "disk.key", heir.keys)
    heir.start()
    wait_for(lambda: other.blocks(bug(1)))
