"""One ordinary host leaves a service with no detector, by sending every host a beacon with the lowest ticket.

Trigger: the liar keeps sending that beacon. Any host that detects whatever it hears, as one in 32 does, is left out.
Control: the beacon silences a host in the liar's own half of the fleet.
Before the fix: it silenced the other half too.
"""

import itertools
import time

from codec import number, sized
from rig.names import TOWN, Candidate, names_fleet
from rig.program import background, wait_for
from rig.verdict import eventually, expect, fixed_bug, never
from rig.wire import bound, link_between, send_whole


def lie(liar, hosts):
    udp, links = bound(liar.address), [link_between(liar, host) for host in hosts]
    for stamp in itertools.count(1):
        for link in links:
            send_whole(link, udp, b"\x1d\1" + sized(b"names/0") + b"".join(map(number, (0, stamp, 35, 0))))
        time.sleep(1)


@fixed_bug("liars-2")
def case():
    fleet, folder = names_fleet(hosts=14)
    liar = fleet.split()[1][0]
    liar.kill()
    servers = [Candidate(host, folder) for host in fleet.running()]
    near, far = ([it for it in servers if (it.host.id - liar.id) % 2 == half] for half in (0, 1))
    background(lie, liar, fleet.running())
    wait_for(lambda: not all(it.detects() for it in near))
    expect(never(lambda: not any(it.detects() for it in far * 2)), "the other half keeps a detector")
    is_signed = eventually(lambda: not all(it.serves(TOWN) for it in far) and far[0].host.height())
    expect(is_signed, "an attack on its servers is signed")
