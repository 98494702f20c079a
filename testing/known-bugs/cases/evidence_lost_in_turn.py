"""Members that lose their disks one at a time lose a signature's evidence.

Trigger: each member is wiped as soon as the last is ready and `cordon status --wait` has returned. Ordinary hosts are
not trusted to keep anything, so they are wiped each time too.
Control: with 4 s between members, `cordon audit` passes.
Expected failure: with no pause, it fails for want of the evidence.
"""

import shutil
import time

from rig.fleet import LabFleet
from rig.program import summary, wait_for
from rig.services import bug
from rig.verdict import expect, open_bug, say


def audit_passes(pause):
    fleet = LabFleet()
    members, others = fleet.split()
    fleet.confirm(bug(1))
    time.sleep(5)
    for member in members:
        for host in [*others, member]:
            host.kill()
            shutil.rmtree(host.data)
            host.start()
        wait_for(lambda: all((it := host.status()).get("ready") and not it.get("paused") for host in fleet.hosts), 0.01)
        fleet.command("status", "--wait")
        time.sleep(pause)
    time.sleep(8)
    audit = fleet.attempt("audit")
    say(summary(audit))
    fleet.stop()
    return audit.returncode == 0


@open_bug("storage-10", alone=True)
def case():
    assert audit_passes(pause=4)
    expect(audit_passes(pause=0), "the evidence outlives the members' disks")
