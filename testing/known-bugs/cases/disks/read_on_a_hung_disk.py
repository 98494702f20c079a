"""A read for a peer stops the engine if the disk hangs.

Trigger: a peer asks for a module whose file is a pipe, so that opening it waits.
Control: the host answers for its status before.
"""

from rig.fleet import LabFleet
from rig.verdict import expect, never, open_bug
from rig.wire import hang_engine


@open_bug("core-7")
def case():
    host, peer, *_ = LabFleet().split()[1]
    assert host.status()
    expect(never(lambda: hang_engine(host, peer)), "the host goes on answering")
