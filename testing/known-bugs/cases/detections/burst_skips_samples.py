"""A host with `detect = 1.0` skips most of a burst of checks, and so misses an exploit among them.

Trigger: 3,000 quick checks of a service that has no signature, and then the exploit.
Control: every check is allowed.
Before the fix: the metrics count skipped samples.
"""

from rig.fleet import FoundedFleet
from rig.program import each
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug

SLOW = b"S\0\x02\0"


@fixed_bug("clients-41")
def case():
    fleet = FoundedFleet(hosts=7, service=toy(bugs=4))
    host = fleet.split()[1][0]
    host.restart(detect=1.0)
    fleet.settle()
    replies = each(lambda it: host.verdict(it, report=True), [SLOW] * 3000 + [bug(1)], 8)
    assert all(it["verdict"] == "allow" for it in replies)
    expect("sample_skipped" not in str(host.call("/metrics")[1]), "no sample is skipped")
    expect(eventually(lambda: fleet.hosts[0].height() > 0), "the exploit is signed")
