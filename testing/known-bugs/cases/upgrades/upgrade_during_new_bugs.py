"""`cordon upgrade` gives up while new bugs keep coming.

Trigger: four new bugs a second, at random times, in the service that is being upgraded.
Control: with no new bugs, ten upgrades succeed.
Before the fix: one of twenty upgrades gives up.
"""

import itertools
import random
import time

from rig.fleet import LabFleet
from rig.program import background, each, summary
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug, say


def detect_new_bugs(detectors, numbers):
    rng = random.Random(1)
    for number in numbers:
        time.sleep(rng.expovariate(4))
        background(rng.choice(detectors).detect, bug(number))


@fixed_bug("outside-11", alone=True)
def case():
    builds = each(lambda version: toy(version, bugs=1024), (0, 1))
    fleet = LabFleet(hosts=24, committee=7, services=builds[:1], flags=["--wan-rtt", "80ms"])
    for number in range(10):
        fleet.confirm(bug(number))
    upgrades = (fleet.attempt("upgrade", build) for build in itertools.cycle(reversed(builds)))
    assert all(done.returncode == 0 for done in itertools.islice(upgrades, 10))
    detections = background(detect_new_bugs, fleet.split()[1], range(10, 1024))
    failure = next((summary(done) for done in itertools.islice(upgrades, 20) if done.returncode), None)
    say(failure)
    assert detections.is_alive(), "the new bugs must outlast the upgrades"
    expect(not failure, "every upgrade ends, although new bugs keep coming")
