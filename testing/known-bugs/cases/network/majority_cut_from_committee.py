"""Most of the fleet is cut off from the committee, which goes on confirming, and gives that exploit a plain `allow`.

Trigger: nine ordinary hosts of twelve are cut off. Meanwhile the others end a service's observe-only mode, and confirm
the first signature of each of two services.
Control: the committee's side blocks both exploits, and the large side says that it is not ready.
Before the fix: the large side allowed both.
"""

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import wait_for
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug

UNCHECKED = {"verdict": "unchecked", "unchecked": True, "reason": "isolated"}


@fixed_bug("outside-2", needs=["nftables"])
def case():
    fleet = LabFleet(hosts=16, committee=4, services=["fresh", toy()])
    others = fleet.split()[1]
    detector, victim = others[0], others[-1]
    fleet.command("observe", "toy", "on")
    fleet.settle()
    cut(others[3:])
    fleet.command("observe", "toy", "off")
    for service in "fresh", "toy":
        wait_for(lambda service=service: detector.detect(bug(1), service)[0] in (200, 202))
    wait_for(lambda: all(detector.check(bug(1), service).get("entry") for service in ("fresh", "toy")))
    wait_for(lambda: not victim.is_ready())
    expect(victim.check(bug(1), "fresh") == UNCHECKED, "a host that cannot hear the committee vouches for nothing")
    expect(victim.check(bug(1), "toy") == UNCHECKED, "nor does it rely on the mode that it last heard of")
    heal()
    wait_for(lambda: victim.check(bug(1), "fresh").get("entry"))
