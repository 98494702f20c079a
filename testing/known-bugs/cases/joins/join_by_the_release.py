"""A fleet that 0.2.0 cannot read enrols a host of 0.2.0, which then blames the network.

Trigger: a request to join whose `seen` is 0, as 0.2.0 makes it, comes to a fleet that this version has founded.
Control: that fleet takes the request with this version's `seen`, and a fleet that 0.2.0 founded takes both.
Before the fix: the request is taken.
"""

import base64
import os
from contextlib import suppress

from codec import H, Secret, number, sized
from nacl.signing import SigningKey
from rig.fleet import FoundedFleet, ReleasedFleet
from rig.program import wait_for
from rig.verdict import expect, fixed_bug
from rig.versions import with_approvals
from rig.wire import bound

# An answer ends with its state.
PENDING = b"\1\1"


def answer(fleet, token, seen):
    key, identity = SigningKey(base64.urlsafe_b64decode(token.split(".")[1] + "==")[4:36]), Secret(os.urandom(32))
    applicant = bytes(key.verify_key) + b"\0" + sized(b"newcomer")
    applicant += identity.key + identity.link + bytes(identity.as_term().verify_key)
    applicant += b"\0" + bytes([127, 0, 0, 1]) + number(7999) + number(seen) + b"\0"
    statement, nonce = H("cordon statement", fleet.id(), b"\x08" + applicant), number(1)
    seals = key.sign(statement).signature + identity.signing.sign(statement).signature
    query = b"\x80" + nonce + H("cordon discovery", fleet.id(), nonce) + b"\1" + applicant + seals + b"\0"
    udp = bound(("127.0.0.1", 0), timeout=1)

    def ask():
        udp.sendto(query.ljust(640, b"\0"), fleet.hosts[0].address)
        with suppress(TimeoutError):
            return udp.recv(2048)

    return wait_for(ask)


def token_of(fleet):
    token = fleet.command("token", "create", "--datacenter", fleet.query("host", "list")[0]["datacenter"]).strip()
    fleet.settle()
    return token


@fixed_bug("core-282")
def case():
    fleet = FoundedFleet(hosts=7)
    token = token_of(fleet)
    assert answer(fleet, token, 1).endswith(PENDING)
    expect(b"needs Cordon 0.3.0" in answer(fleet, token, 0), "the request is refused, with the version to install")

    fleet = ReleasedFleet(fleet.service)
    with_approvals(fleet, "operator", "threshold", 1)
    token = token_of(fleet)
    assert all(answer(fleet, token, seen).endswith(PENDING) for seen in (0, 1))
