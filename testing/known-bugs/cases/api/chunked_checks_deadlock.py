"""Large checks with chunked bodies deadlock on the API's memory, and some are then refused.

Trigger: eight clients each send a harmless request of 12 MiB at once, in chunks.
Control: one such request is answered.
Without the fix: each held a part of the memory while it waited for more, and some were `busy`.
"""

import socket

from rig.fleet import FoundedFleet
from rig.program import each
from rig.services import bug, changed_toy
from rig.verdict import expect, fixed_bug

HEAD = b"POST /v1/services/toy/check HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
BODY = (b"10000\r\n" + bytes(65536) + b"\r\n") * 192 + b"0\r\n\r\n"


def is_allowed(host):
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(host.api)
        client.sendall(HEAD + BODY)
        return b'"allow"' in client.makefile("rb").read()


@fixed_bug("stress-30", alone=True)
def case():
    ignores_large = ("    sink = 0;", "    if (size > 1000) return 0;")
    fleet = FoundedFleet(hosts=6, service=changed_toy(0, ignores_large, max_request_bytes=16 << 20))
    fleet.confirm(bug(0))
    assert is_allowed(host := fleet.hosts[0])
    expect(all(all(each(is_allowed, [host] * 8)) for _ in range(5)), "every request of five bursts is allowed")
