"""Two removals at once each count on the other's host, and together take the committee's quorum away.

Trigger: one member of seven is down for good, no host can take a seat, and two others are removed at once with `--now`.
Control: one of the commands succeeds.
Before the fix: the other is made again without its check, which leaves four members that can vote, of the five needed.
"""

from rig.fleet import FoundedFleet
from rig.program import each, spawn, wait_for
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-37")
def case():
    fleet = FoundedFleet(hosts=12, committee=7)
    (dead, one, other, *_), spares = fleet.split()
    each(lambda host: host.kill(), [dead, *spares])
    commands = [spawn("host", "leave", it.name, "--now", "--config", fleet.config) for it in (one, other)]
    wait_for(lambda: all(it.poll() is not None or "waiting:" in it.said() for it in commands))
    say([it.said() for it in commands])
    assert any(it.poll() == 0 for it in commands)
    expect(len(fleet.query("host", "list")) == 11, "only one of the two members is removed")
