"""A service that only observes still has harmless sessions closed by a proxy that fails closed.

Trigger: the proxy has dropped a session's history for want of spool, and the service then gets its first signature.
Control: with room in the spool, the same session goes on.
Before the fix: the session is closed at its next line.
"""

from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.proxy import dial, serve, start_proxy
from rig.services import POSTBOX_ATTACK, postbox
from rig.verdict import expect, fixed_bug


def acknowledge_lines(connection):
    for _ in connection.makefile("rb"):
        connection.sendall(b"ok\n")


def is_acknowledged(connection, line):
    with suppress(OSError):
        connection.sendall(line)
        return connection.recv(3) == b"ok\n"


@fixed_bug("proxy-11")
def case():
    fleet = LabFleet(services=[postbox()])
    host = fleet.split()[1][0]
    fleet.command("observe", "postbox", "on")
    roomy, cramped = (
        dial(start_proxy(host, "session", serve(acknowledge_lines), "--max-spool-bytes", room)) for room in (10**6, 0)
    )
    assert all(is_acknowledged(session, b"x" * 100_000 + b"\n") for session in (roomy, cramped))
    host.detect(POSTBOX_ATTACK)
    wait_for(lambda: "would_block" in host.check(POSTBOX_ATTACK))
    assert is_acknowledged(roomy, b"NOOP\n")
    expect(is_acknowledged(cramped, b"NOOP\n"), "a harmless session goes on while the service only observes")
