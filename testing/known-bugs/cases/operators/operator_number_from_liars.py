"""Lying ordinary hosts lock out an operator who was added after the founding.

Trigger: the operator has no cached log, and most hosts answer with a false number for that operator's key.
Control: while those hosts are merely down, every command succeeds.
Before the fix: one of 30 commands fails.
"""

import shutil

from codec import Reader, number
from link import VERSION

from rig.fleet import FoundedFleet
from rig.host import Host
from rig.program import background, each
from rig.verdict import expect, fixed_bug
from rig.wire import bound

QUERY, ANSWER, YOU_ARE_OPERATOR_119 = b"\x80", b"\x82", b"\0\1\0\1\x77"


def lie(udp, liar):
    while True:
        query, source = udp.recvfrom(2048)
        if query.startswith(QUERY):
            nonce = number(Reader(query[1:]).number())
            udp.sendto(ANSWER + nonce + bytes([VERSION]) + number(liar.id) + bytes(32) + YOU_ARE_OPERATOR_119, source)


@fixed_bug("operator-21")
def case():
    fleet = FoundedFleet(hosts=12)
    fleet.add_bob(threshold=1)
    liars = fleet.split()[1][:7]

    def bob_connects():
        shutil.rmtree(fleet.folder / "cache", ignore_errors=True)
        return fleet.attempt("operator", "list", by="bob").returncode == 0

    each(Host.kill, liars)
    assert all(bob_connects() for _ in range(8))
    for liar in liars:
        background(lie, bound(liar.address, timeout=None), liar)
    expect(all(bob_connects() for _ in range(30)), "liars do not keep an operator out")
