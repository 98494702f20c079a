"""With a sound committee and most ordinary hosts down, some running hosts get a signature many seconds late.

Trigger: 95% of 593 ordinary hosts are down.
Control: with 10% down, five outbreaks keep both deadlines.
Without the fix: one of five outbreaks misses a deadline.
"""

import itertools
import random
import time

from rig.fleet import LabFleet
from rig.host import Host
from rig.network import are_in_time, delays, start_outbreak
from rig.program import each
from rig.services import bug
from rig.verdict import expect, fixed_bug, say


@fixed_bug("outside-6", alone=True)
def case():
    rng, numbers = random.Random(1), itertools.count()
    members, others = LabFleet(hosts=600, committee=7, flags=["--wan-rtt", "80ms"]).split()
    rng.shuffle(others)

    def outbreaks(share_down):
        down = int(len(others) * share_down)
        each(Host.kill, others[:down])
        time.sleep(6)
        times = []
        for attack in (bug(next(numbers)) for _ in range(5)):
            began, _ = start_outbreak(rng.sample(others[down:], 3), attack)
            time.sleep(2)
            times.append(delays(began, members + others[down:], attack, seconds_max=15))
        say(f"{share_down:.0%} down, the first and the last host:", times)
        return times

    assert are_in_time(outbreaks(0.1))
    expect(are_in_time(outbreaks(0.95)), "every running host has each signature within 2 s")
