"""A liar submits a part of an exploit as if it were whole, and an upgrade judges the bug by that part.

Trigger: the members get the first 64 KiB of an exploit of 300 KB, with no header, before they get its detector's evidence.
A witness can race the detector for that. Here the liar simply goes first. The new build has the bug only for requests of over 100 KB.
Control: another such exploit, which only its detector submits, is carried over two upgrades, of which the first keeps its trimmed evidence.
Before the fix: the second upgrade calls the liar's bug fixed, and its exploit is allowed.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import bug, changed_toy, replay
from rig.verdict import expect, fixed_bug


@fixed_bug("outside-26")
def case():
    changes = [0], [1], [2, ("    sink = 2;", "    if (size < 100000) return 0;")]
    old, same, new = each(lambda it: changed_toy(*it, max_request_bytes=1 << 20), changes)
    fleet, (attack, control) = FoundedFleet(service=old), (bug(n).ljust(300_000, b".") for n in (1, 2))
    host, other, liar, *_ = fleet.split()[1]
    assert replay(new, attack)["faults"]
    wait_for(lambda: liar.keeps(attack[: 64 << 10]))
    wait_for(lambda: host.check(attack).get("entry"))
    wait_for(lambda: host.detect(attack)[0] == 200 and host.keeps(control))
    wait_for(lambda: host.check(control).get("entry"))
    fleet.settle()
    fleet.command("upgrade", same)
    fleet.settle()
    assert other.blocks(attack) and other.blocks(control)

    fleet.command("upgrade", new)
    fleet.settle()
    expect(other.blocks(attack), "the exploit stays blocked")
    assert other.blocks(control)
