"""A host that cannot write to `keys` must not hold every message back while its clock is behind its peers'.

Trigger: its clock is a day behind, and the note on its peers' clocks cannot be written.
Controls: hosts with only one of those faults are ready.
"""

from rig.fleet import LabFleet
from rig.program import wait_for, wrong_clock
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("core-12")
def case():
    slow, full, both, *_ = LabFleet().split()[1]
    for host in slow, full, both:
        wait_for((host.keys / "fast-clocks").exists)
        eventually((host.keys / "spare-clocks").exists)
        host.stop()
        if host is not slow:
            (host.keys / "fast-clocks.next").unlink(missing_ok=True)
            (host.keys / "fast-clocks.next").mkdir()
        host.start(env=None if host is full else wrong_clock(-1))
    wait_for(lambda: slow.is_ready() and full.is_ready())
    expect(eventually(both.is_ready), "a host with both faults is ready too")
