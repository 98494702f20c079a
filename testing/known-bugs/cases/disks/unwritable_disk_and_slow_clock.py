"""A host that cannot even overwrite a file in `keys` holds every message back while its clock is behind its peers'.

Trigger: its clock is a day behind, and the note on its peers' clocks cannot be written.
Controls: hosts with only one of those faults are ready.
"""

from rig.fleet import LabFleet
from rig.program import wait_for, wrong_clock
from rig.verdict import eventually, expect, open_bug


@open_bug("core-12")
def case():
    slow, full, both, *_ = LabFleet().split()[1]
    for host in slow, full, both:
        host.stop()
        if host is not slow:
            (host.keys / "fast-clocks.next").unlink(missing_ok=True)
            (host.keys / "fast-clocks.next").mkdir()
            (host.keys / "spare-clocks").unlink(missing_ok=True)
        host.start(env=None if host is full else wrong_clock(-1))
    wait_for(lambda: slow.is_ready() and full.is_ready())
    expect(eventually(both.is_ready), "a host with both faults is ready too")
