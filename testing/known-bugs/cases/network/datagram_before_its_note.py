"""A host that crashes before it has noted a peer's fast clock acts on that peer's datagram only once.

Trigger: the note cannot be written. A peer whose clock is an hour ahead sends a query, and the host is killed.
It starts again with a sound disk, and gets the recorded datagram.
Control: a later query of another peer is answered meanwhile, and the restarted host answers the first peer.
Before the fix: both runs answer the datagram.
"""

import time
from contextlib import suppress
from types import SimpleNamespace

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.verdict import eventually, expect, fixed_bug
from rig.wire import ask_as, bound, link_between

RECOVERY_QUERY, PRESENT = b"\3\1", b"\4\1"


@fixed_bug("network-14")
def case():
    host, fast, punctual, *_ = LabFleet().split()[1]
    fast.kill()
    punctual.kill()
    link, udp, recorded = link_between(fast, host), bound(fast.address, timeout=0.01), []
    link.timestamp = time.time_ns() + 3600 * 10**9
    link.send(SimpleNamespace(sendto=lambda datagram, _: recorded.append(datagram)), RECOVERY_QUERY)

    def is_answered():
        with suppress(TimeoutError):
            while not (link.open(udp.recv(2048)) or b"").startswith(PRESENT):
                pass
            return True
        return False

    eventually((spare := host.keys / "spare-clocks").exists)
    spare.unlink(missing_ok=True)
    spare.mkdir()
    (obstacle := host.home / "keys/fast-clocks.next").mkdir()
    udp.sendto(recorded[0], host.address)
    # The host reads its socket in order, so it has read the first query once it answers this one.
    wait_for(lambda: ask_as(punctual, host, RECOVERY_QUERY, PRESENT))
    host.kill()
    by_first_run = is_answered()
    obstacle.rmdir()
    spare.rmdir()
    host.start()
    wait_for(host.is_ready)
    udp.sendto(recorded[0], host.address)
    wait_for(is_answered)
    expect(not by_first_run, "only one run answers the datagram")
