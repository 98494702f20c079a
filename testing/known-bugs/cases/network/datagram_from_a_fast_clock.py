"""A restarted host refuses a recorded datagram, although its sender's clock is ahead.

Trigger: a peer whose clock is an hour ahead sends a query. The host restarts twice, and gets the datagram again each time.
Control: the host answers the datagram at first, and a new query from that peer after each restart.
Before the fix: it answers the recorded datagram again.
"""

import time
from types import SimpleNamespace

from codec import number

from rig.fleet import LabFleet
from rig.program import PATIENCE, wait_for
from rig.verdict import expect, fixed_bug
from rig.wire import bound, link_between

RECOVERY_QUERY, PRESENT = b"\3", b"\4"


@fixed_bug("network-14")
def case():
    host, peer, *_ = LabFleet().split()[1]
    peer.kill()
    link, udp = link_between(peer, host), bound(peer.address)
    link.timestamp = time.time_ns() + 3600 * 10**9

    def query(nonce):
        made = []
        link.send(SimpleNamespace(sendto=lambda datagram, _: made.append(datagram)), RECOVERY_QUERY + number(nonce))
        return made[0]

    def answers(datagram, nonce):
        """The nonces that are answered, when `datagram` is sent before each new query until one of those is."""
        nonces, deadline = set(), time.monotonic() + PATIENCE
        while nonce not in nonces:
            assert time.monotonic() < deadline
            udp.sendto(datagram, host.address)
            udp.sendto(query(nonce), host.address)
            try:
                while nonce not in nonces:
                    if (answer := link.open(udp.recv(2048)) or b"").startswith(PRESENT):
                        nonces.add(answer[1])
            except TimeoutError:
                pass
        return nonces

    recorded = query(1)
    assert 1 in answers(recorded, 2)
    for nonce in (3, 4):
        host.stop()
        host.start()
        wait_for(host.is_ready)
        expect(1 not in answers(recorded, nonce), "the recorded datagram is not answered")
