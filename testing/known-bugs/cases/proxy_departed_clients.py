"""Requests whose clients have gone keep their slots in the proxy, and lock everyone else out.

Trigger: one address fills every slot with a long poll that is followed by one more byte, and closes them all. Or it
sends 16 costly uploads, and then an upload of 270 KB for each slot.
Control: the same without the extra byte, and without the costly uploads.
Before the fix: a small request from another address gets no answer in 5 s.
"""

import time

from rig.fleet import LabFleet
from rig.proxy import OK, ask, dial, post, send, serve_http, start_proxy
from rig.services import bug
from rig.verdict import expect, fixed_bug

SLOTS = 200


def long_poll(connection, head, body):
    if b"X-Poll" in head:
        connection.recv(1)
    else:
        connection.sendall(OK)


def is_served_after(host, requests):
    port = start_proxy(host, "http", serve_http(long_poll), "--max-connections", SLOTS)
    for request in requests:
        with dial(port, source="127.0.0.2") as connection:
            send(connection, request)
        time.sleep(0.2 if len(request) > 10**7 else 0.002)
    time.sleep(2)
    return ask(port, post(b"abc"), timeout=5) == 200


@fixed_bug("proxy-3", alone=True)
def case():
    fleet = LabFleet()
    fleet.confirm(bug(1))
    host, poll, upload = fleet.hosts[0], post(b"", b"X-Poll: 1"), post(bytes(270_000))
    assert is_served_after(host, [poll] * SLOTS) and is_served_after(host, [upload] * SLOTS)
    expect(is_served_after(host, [poll + b"\n"] * SLOTS), "a client is served after abandoned long polls")
    uploads = [post(b"S" * 16_000_000)] * 16 + [upload] * (SLOTS * 11 // 10)
    expect(is_served_after(host, uploads), "a client is served after abandoned uploads")
