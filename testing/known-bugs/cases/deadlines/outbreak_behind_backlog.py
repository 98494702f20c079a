"""After a partition of the committee has healed, a new outbreak waits behind the detections that piled up meanwhile.

Trigger: four hosts take 400 detections of 60 KB during the cut. After it, f+1 other hosts report a new bug of 4 bytes.
Control: with the same cut and no backlog, six outbreaks keep both deadlines.
Expected failure: an outbreak that was accepted, and not told `busy`, misses a deadline.
"""

import itertools
import time

from rig.fleet import LabFleet
from rig.network import are_in_time, cut, delays, heal, pile_up, start_outbreak
from rig.services import bug
from rig.verdict import expect, open_bug, say


@open_bug("outside-7", alone=True, needs=["nftables"])
def case():
    fleet, numbers = LabFleet(hosts=64, committee=31, flags=["--wan-rtt", "80ms"]), itertools.count()
    members, others = fleet.split()
    flooded, reporters = others[:4], others[4:15]

    def outbreaks(backlog):
        cut(members[:16])
        pile_up(flooded, (bytes(60_000) + bug(n) for n in itertools.islice(numbers, backlog)))
        time.sleep(2)
        heal()
        started = []
        for attack in (bug(next(numbers)) for _ in range(6)):
            time.sleep(0.5)
            started.append((attack, *start_outbreak(reporters, attack)))
        time.sleep(2)
        times = [delays(began, fleet.hosts, attack) for attack, began, is_accepted in started if is_accepted()]
        say(f"behind {backlog} detections, the first and the last host:", times)
        return times

    assert are_in_time(outbreaks(backlog=0))
    expect(are_in_time(outbreaks(backlog=400)), "outbreaks behind a backlog keep both deadlines")
