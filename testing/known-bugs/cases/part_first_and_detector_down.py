"""A liar submits a part of an exploit as if it were whole, and the host that has all of it is down at an upgrade.

Trigger: the members get the first 64 KiB of an exploit of 300 KB, with no header, before a correct host detects the whole.
That host is then stopped. The new build has the bug only for requests of over 100 KB.
Control: another bug is submitted in the same way. Its detector has restarted, and it stays blocked.
Expected failure: the upgrade calls the first bug fixed, and its exploit is allowed.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import bug, changed_toy
from rig.verdict import expect, open_bug


@open_bug("outside-26", gates=True)
def case():
    changes = [0], [1, ("    sink = 1;", "    if (size < 100000) return 0;")]
    old, new = each(lambda it: changed_toy(*it, max_request_bytes=1 << 20), changes)
    fleet, (attack, control) = FoundedFleet(service=old), (bug(n).ljust(300_000, b".") for n in (1, 2))
    down, restarted, liar, other = fleet.split()[1]
    for detector, exploit in (down, attack), (restarted, control):
        assert liar.detect(exploit[: 64 << 10])[0] == 202
        wait_for(lambda: detector.check(exploit).get("entry"))
        assert detector.detect(exploit)[0] == 200
        detector.stop()
    restarted.start()
    fleet.settle()
    assert other.blocks(attack) and other.blocks(control)

    fleet.attempt("upgrade", new)
    fleet.settle()
    assert other.blocks(control)
    expect(other.blocks(attack), "the exploit stays blocked")
