"""Hosts that are cut off together with a few members say that they are ready for longer than 5 s.

Trigger: six ordinary hosts and f members of seven are cut off together, and the others confirm a bug.
Control: a host that is cut off alone is not ready, and gives no plain `allow`, 5.2 s later.
Without the fix: a host of the group still does.
"""

import time

from rig.fleet import LabFleet
from rig.network import cut, heal
from rig.program import each, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, say


@fixed_bug("outside-12", alone=True, needs=["nftables"])
def case():
    members, (detector, *others) = LabFleet(hosts=32, committee=7, flags=["--wan-rtt", "80ms"]).split()

    def still_allowing(hosts, attack):
        cut(hosts)
        began = time.time()
        detector.detect(attack)
        time.sleep(began + 5.2 - time.time())
        answers = each(lambda host: host.is_ready() or host.check(attack) == {"verdict": "allow"}, hosts)
        assert detector.check(attack)["verdict"] == "block"
        heal()
        wait_for(lambda: all("entry" in host.check(attack) for host in hosts))
        say(f"{sum(answers)} of {len(hosts)} hosts are still ready, or give a plain allow")
        return any(answers)

    assert not still_allowing(others[:1], bug(0))
    expect(not still_allowing(others[1:7] + members[:2], bug(1)), "every host of the group knows after 5 s")
