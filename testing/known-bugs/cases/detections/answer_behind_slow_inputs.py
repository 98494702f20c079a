"""A detection is answered within 10 s, however long the replays before it take.

Trigger: sixty harmless inputs that use up their budget are handed in at once.
Control: one of them alone is refused, and takes long enough for sixty to need over 15 s.
"""

from rig.fleet import LabFleet
from rig.program import each, timed
from rig.services import COSTLY, toy
from rig.verdict import expect, fixed_bug


@fixed_bug("K19", alone=True)
def case():
    host = LabFleet(services=[toy(max_request_bytes=1 << 20)]).split()[1][0]
    junk = COSTLY * 20_000
    assert host.detect(junk)[0] == 422 and timed(lambda: host.detect(junk)) > 0.25
    slowest = max(each(lambda _: timed(lambda: host.detect(junk)), range(60), threads=60))
    expect(slowest < 10, f"every call is answered in time: {slowest:.1f} s")
