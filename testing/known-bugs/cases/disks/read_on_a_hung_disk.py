"""A read for a peer must not stop the engine if the disk hangs.

Trigger: a peer asks for a module whose file is a pipe, so that opening it waits.
Control: the host answers for its status before.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug
from rig.wire import hang_read


@fixed_bug("core-7")
def case():
    host, peer, detector, *_ = LabFleet().split()[1]
    assert host.status()
    for _ in range(3):
        hang_read(host, peer)
    wait_for(lambda: detector.detect(bug(1))[0] in (200, 202))
    expect(eventually(lambda: host.status(timeout=2).get("height")), "the host answers, and follows the log")
