"""A host that is lost, or is down when it is removed, takes with it a detection that it had called safe.

Trigger: a detector hands in an exploit while no other host runs. Later it hands in another, and its host is then lost.
Control: the host keeps the first, and gets it confirmed once the others are back, though nobody sends it again.
Before the fix: the first gets 202, although one disk has the only copy.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("agent-18")
def case():
    fleet = FoundedFleet()
    leaver, other, *_ = fleet.split()[1]
    rest = [host for host in fleet.hosts if host is not leaver]
    each(lambda host: host.kill(), rest)
    code, _ = wait_for(lambda: (got := leaver.detect(bug(1))) and (got[0] == 202 or "kept" in got[1]) and got)
    expect(code == 429, "a host that may have the only copy says that it is busy")
    leaver.kill()
    each(lambda host: host.start(), fleet.hosts)
    wait_for(lambda: other.blocks(bug(1)))

    wait_for(lambda: leaver.detect(bug(2))[0] in (200, 202))
    leaver.kill()
    shutil.rmtree(leaver.data)
    fleet.command("host", "leave", leaver.name)
    expect(eventually(lambda: other.check(bug(2)).get("entry")), "a detection that got 202 outlives its host")
