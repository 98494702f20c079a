"""A host acts on a datagram twice if it could not write `keys`, and restarts with its clock set back.

Trigger: it answers a query while it can write no note of its clock. It restarts a day behind, and gets a copy.
Control: a host that could write the note refuses the datagram.
Expected failure: both runs answer it.
"""

import time
from contextlib import suppress
from types import SimpleNamespace

from rig.fleet import LabFleet
from rig.program import PATIENCE, wait_for, within, wrong_clock
from rig.verdict import GLANCE, expect, open_bug
from rig.wire import ask_as, bound, link_between

RECOVERY_QUERY, PRESENT = b"\3\1", b"\4\1"


def answers_twice(host, sender, other, can_write):
    host.kill()
    obstacles = [] if can_write else [host.keys / name for name in ("spare-clocks", "fast-clocks.next")]
    for path in host.keys / "fast-clocks", *obstacles:
        path.unlink(missing_ok=True)
    for path in obstacles:
        path.mkdir()
    host.start()
    wait_for(host.is_ready)
    link, udp, recorded = link_between(sender, host), bound(sender.address, timeout=0.01), []
    link.timestamp = time.time_ns()
    link.send(SimpleNamespace(sendto=lambda datagram, _: recorded.append(datagram)), RECOVERY_QUERY)

    def is_answered():
        with suppress(TimeoutError):
            while not (link.open(udp.recv(2048)) or b"").startswith(PRESENT):
                pass
            return True
        return False

    def is_answered_to_a_copy():
        udp.sendto(recorded[0], host.address)
        return is_answered()

    wait_for(is_answered_to_a_copy)
    if can_write:
        wait_for((host.keys / "fast-clocks").exists)
    host.kill()
    for path in obstacles:
        path.rmdir()
    host.start(env=wrong_clock(-1))
    wait_for(lambda: ask_as(other, host, RECOVERY_QUERY, PRESENT))
    with udp:
        return within(GLANCE if can_write else PATIENCE, is_answered_to_a_copy)


@open_bug("K41")
def case():
    control, host, sender, other = LabFleet().split()[1]
    sender.kill()
    other.kill()
    assert not answers_twice(control, sender, other, can_write=True)
    expect(not answers_twice(host, sender, other, can_write=False), "only one run answers the datagram")
