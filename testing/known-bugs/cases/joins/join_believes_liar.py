"""`cordon join` takes one lying host's word for it that a host has moved.

Trigger: a host that has joined asks to move with a withdrawn token, and one host answers that it is enrolled.
Control: while that host is honest, the move is refused.
Before the fix: the command exits with 0, and writes the new address into agent.toml.
"""

from codec import Reader, number
from link import VERSION

from rig.fleet import FoundedFleet
from rig.program import background
from rig.verdict import expect, fixed_bug
from rig.wire import bound

QUERY, ANSWER, ENROLLED = b"\x80", b"\x82", b"\0\1\2"


def lie(udp, liar, claim):
    while True:
        query, source = udp.recvfrom(2048)
        if query.startswith(QUERY):
            nonce = number(Reader(query[1:]).number())
            udp.sendto(ANSWER + nonce + bytes([VERSION]) + number(liar.id) + bytes(32) + claim, source)


@fixed_bug("operator-20")
def case():
    fleet = FoundedFleet()
    token = fleet.command("token", "create", "--datacenter", "home").strip()
    fleet.command("token", "withdraw", token)
    victim, liar, *_ = fleet.split()[1]
    new = "127.9.9.9:7500"

    def moves():
        flags = "--seed", "%s:%d" % liar.address, "--timeout", "20s"
        return fleet.join(token, int(victim.name[1:]), *flags, address=new).returncode == 0

    assert not moves()
    liar.kill()
    background(lie, bound(liar.address, timeout=None), liar, ENROLLED + number(victim.id) + fleet.id())
    expect(not moves() and new not in victim.config.read_text(), "a move that the honest hosts refuse fails")
