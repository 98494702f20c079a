"""A liar passes a part of an exploit off as the whole one, while the host that captured it is down.

Trigger: a detector reports an exploit of 300 KB, and its host stops. The new build has the same bug, but only for requests
of over 100 KB. A liar answers the upgrade's search for the capture, and offers the exploit's first 64 KiB.
Control: the liar is asked, and its input trips only the old build. Once the host is back, the upgrade succeeds.
Before the fix: the first attempt calls the bug fixed, and the exploit is allowed.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from codec import digest, sized
from link import Link
from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import MOVED, bug, changed_toy, replay
from rig.verdict import expect, fixed_bug
from rig.wire import bound, identity, secret, send_whole

FIND_ORIGINAL, HAS_ORIGINAL, WANT_ORIGINAL, ORIGINAL = (bytes([kind]) for kind in range(24, 28))


def offer(stand_in, link, udp, until):
    """Offers `stand_in` as the capture behind any evidence. Returns whether anyone asked."""
    was_asked = False
    while not until():
        with suppress(TimeoutError):
            datagram, link.address = udp.recvfrom(2048)
            message = len(datagram) > 33 and link.open(datagram) or b""
            if message.startswith(FIND_ORIGINAL):
                was_asked = True
                link.send(udp, HAS_ORIGINAL + message[1:] + digest(stand_in))
            elif message.startswith(WANT_ORIGINAL):
                send_whole(link, udp, ORIGINAL + sized(stand_in))
    return was_asked


@fixed_bug("outside-26")
def case():
    changes = [0], [1, ("    sink = 1;", "    if (size < 100000) return 0;"), MOVED]
    old, new = each(lambda it: changed_toy(*it, max_request_bytes=1 << 20), changes)
    fleet, attack = FoundedFleet(service=old), bug(1).ljust(300_000, b".")
    (host, other, liar, *_), stand_in = fleet.split()[1], attack[: 64 << 10]
    assert replay(new, attack)["faults"] and replay(old, stand_in)["faults"]
    assert not replay(new, stand_in).get("faults")
    wait_for(lambda: host.keeps(attack))
    wait_for(lambda: host.check(attack).get("entry"))
    fleet.settle()
    host.stop()
    liar.stop()

    link = Link(liar.id, identity(liar), secret(fleet.folder / "alice.key").link, None)
    with bound(liar.address) as udp, ThreadPoolExecutor() as pool:
        upgrade = pool.submit(fleet.attempt, "upgrade", new)
        assert offer(stand_in, link, udp, until=upgrade.done)
    fleet.settle()
    expect("may be trimmed" in upgrade.result().stderr and other.blocks(attack), "the old build stays active")
    host.start()
    wait_for(host.is_ready)
    fleet.command("upgrade", new)
    fleet.settle()
    expect(other.blocks(attack), "the exploit stays blocked")
