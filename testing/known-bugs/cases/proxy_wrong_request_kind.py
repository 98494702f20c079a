"""A proxy whose `--request` does not fit the harness passes every attack, and says nothing.

Trigger: `http-body` for a harness that takes whole requests, or `line` for one that takes sessions.
Control: with the right kind, the same confirmed attack does not reach the server.
Before the fix: it reaches the server whole, through `--fail closed`.
"""

from contextlib import suppress

from rig.fleet import LabFleet
from rig.proxy import dial, post, serve, start_proxy
from rig.services import POSTBOX_ATTACK, postbox
from rig.verdict import expect, never, fixed_bug


def sender(host, service, kind, attack):
    """A function that sends the attack through a new proxy, and says whether the server has ever had all of it."""
    received = []

    def record(connection):
        data = b""
        while data != attack and (piece := connection.recv(65536)):
            data += piece
        received.append(data)

    port = start_proxy(host, kind, serve(record), service=service)

    def reaches():
        if port:
            with dial(port) as connection, suppress(OSError):
                connection.sendall(attack)
                connection.recv(1)
        return attack in received

    return reaches


@fixed_bug("proxy-9", gates=True)
def case():
    fleet = LabFleet(services=["webfront", postbox()])
    many_fields = post(b"", *(b"X-%d: filler" % number for number in range(70)))
    for service, attack, right, wrong in (
        ("webfront", many_fields, "http", "http-body"),
        ("postbox", POSTBOX_ATTACK, "session", "line"),
    ):
        fleet.confirm(attack, service)
        assert not sender(fleet.hosts[0], service, right, attack)()
        expect(never(sender(fleet.hosts[0], service, wrong, attack)), f"{service} is not attacked through `{wrong}`")
