"""A stranger makes a host that is searching for peers accept a recorded datagram twice.

Trigger: it answers the search with a real peer's id, and a key that begins with the same four bytes as that peer's.
Control: if the key begins differently, the datagram is accepted once.
Without the fix: the host answers the same datagram a second time.
"""

import os
import struct
import time
from contextlib import suppress
from types import SimpleNamespace

from codec import Reader, listed, number
from link import VERSION

from rig.fleet import LabFleet
from rig.network import filter_input
from rig.program import PATIENCE, wait_for, within
from rig.verdict import expect, fixed_bug
from rig.wire import bound, identity, link_between

QUERY, ANSWER, RECOVERY_QUERY, PRESENT = b"\x80", b"\x82", b"\3", b"\4"
OPEN_PORT = 5555


def drain(udp):
    datagrams = []
    with suppress(TimeoutError):
        while len(datagrams) < 1000:
            datagrams.append(udp.recv(2048))
    return datagrams


def answer_search(victim, stranger, peer, *keys):
    """Waits until the victim searches and asks the stranger, who then claims the peer's id with each key."""

    def query():
        stranger.sendto(bytes([VERSION]) + b"\x7f" * 40, victim.address)
        return next((datagram for datagram in drain(stranger) if datagram.startswith(QUERY)), None)

    wait_for(lambda: not victim.is_ready())
    drain(stranger)
    nonce = number(Reader(wait_for(query, every=1.2)[1:]).number())
    for key in keys:
        stranger.sendto(ANSWER + nonce + bytes([VERSION]) + number(peer.id) + key + listed([]) + b"\0", victim.address)
        time.sleep(0.05)


def is_accepted_twice(victim, stranger, peer, first_bytes):
    """The case plays the peer too, which stands for a correct host whose datagrams the stranger records."""
    peer.kill()
    link, inbox = link_between(peer, victim), bound(peer.address, timeout=0.3)

    def recorded(nonce):
        made = []
        link.send(SimpleNamespace(sendto=lambda datagram, _: made.append(datagram)), RECOVERY_QUERY + number(nonce))
        return made[0]

    def is_answered(datagram, seconds=PATIENCE):
        drain(inbox)
        with bound(("127.0.0.8", OPEN_PORT)) as udp:
            udp.sendto(datagram, victim.address)
        return within(seconds, has_answer)

    def has_answer():
        answers = [it for it in drain(inbox) if it[1:5] == struct.pack("<I", victim.id)]
        return any((link.open(answer) or b"").startswith(PRESENT) for answer in answers)

    assert is_answered(recorded(1))
    answer_search(victim, stranger, peer, os.urandom(32))
    assert is_answered(datagram := recorded(2))
    answer_search(victim, stranger, peer, first_bytes + os.urandom(28), os.urandom(32))
    return is_answered(datagram, seconds=1)


@fixed_bug("network-11", needs=["nftables"])
def case():
    victim, one, other, *_ = LabFleet(hosts=12).split()[1]
    filter_input(f"udp dport {victim.address[1]} udp sport != {OPEN_PORT} drop;")
    stranger = bound(("127.0.0.9", OPEN_PORT), timeout=0.3)
    assert not is_accepted_twice(victim, stranger, one, os.urandom(4))
    expect(not is_accepted_twice(victim, stranger, other, identity(other).link[:4]), "a datagram is accepted once")
