"""`cordon join` says that a host is at an address which the log does not give it, on the word of one liar.

Trigger: a host moves, and loses its `agent.toml`. It then joins with its old address, and one peer says that this is granted.
Control: the liar has changed an answer.
Before the fix: the command succeeds, although the log still has the other address.
"""

import threading
from contextlib import suppress

from codec import number
from rig.fleet import FoundedFleet
from rig.program import background, summary, wait_for
from rig.verdict import expect, fixed_bug, say
from rig.wire import bound

ELSEWHERE = ("127.9.9.9", 7500)
# An answer to a query ends with its state. These bytes begin a refusal and a grant.
REFUSED, ENROLLED = b"\1\3", b"\1\2"


def lie(peer, others, grant, has_lied):
    """Relays datagrams between the applicant and a correct peer, and turns each refusal into a grant.

    It listens at the address that the log gives the applicant, since the peer sends the roster there.
    """
    udp, applicant = bound(ELSEWHERE), None
    while True:
        with suppress(OSError):
            datagram, source = udp.recvfrom(65536)
            if source not in others:
                applicant = source
                udp.sendto(datagram, peer)
            elif source == peer and applicant:
                head, refusal, reason = datagram.rpartition(REFUSED)
                if refusal and b"name" in reason:
                    datagram = head + grant
                    has_lied.set()
                udp.sendto(datagram, applicant)


@fixed_bug("operator-50")
def case():
    fleet = FoundedFleet()
    token = fleet.command("token", "create", "--datacenter", "home", "--uses", 10).strip()
    host, peer, *_ = fleet.split()[1]
    host.stop()
    assert fleet.join(token, int(host.name[1:]), address="%s:%d" % ELSEWHERE).returncode == 0
    fleet.settle()
    host.config.unlink()
    others, has_lied = [other.address for other in fleet.running()], threading.Event()
    background(lie, peer.address, others, ENROLLED + number(host.id) + fleet.id(), has_lied)

    def join_past_the_liar():
        seeds = ["--seed", "%s:%d" % ELSEWHERE] * 500
        say(summary(done := fleet.join(token, int(host.name[1:]), "--timeout", "3s", *seeds)))
        return has_lied.is_set() and done

    done = wait_for(join_past_the_liar)
    address = next(it["address"] for it in fleet.query("host", "list") if it["id"] == host.id)
    expect(done.returncode != 0 or address == "%s:%d" % host.address, "it succeeds only if the log has that address")
