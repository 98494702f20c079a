"""`cordon upgrade` does not end while new bugs come fast enough.

Trigger: forty new bugs a second, for 25 s, in the service that is being upgraded.
Control: with no new bugs the upgrade takes under 10 s, and the one that is held off succeeds in the end.
Before the fix: it ends only after the last bug.
"""

import itertools
import time

from rig.fleet import LabFleet
from rig.program import background, each
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug, say


def detect_new_bugs(detectors):
    for number, detector in zip(range(1, 1001), itertools.cycle(detectors)):
        time.sleep(1 / 40)
        background(detector.detect, bug(number))


def seconds_to_upgrade(fleet, build):
    start = time.monotonic()
    fleet.command("upgrade", build, timeout=240)
    say(f"the upgrade took {(seconds := time.monotonic() - start):.1f} s")
    return seconds


@fixed_bug("outside-11", alone=True)
def case():
    builds = each(lambda version: toy(version, bugs=1024), (0, 1))
    fleet = LabFleet(services=builds[:1], flags=["--wan-rtt", "80ms"])
    fleet.confirm(bug(0))
    assert seconds_to_upgrade(fleet, builds[1]) < 10
    detections = background(detect_new_bugs, fleet.split()[1])
    seconds_to_upgrade(fleet, builds[0])
    expect(detections.is_alive(), "an upgrade ends while new bugs keep coming")
