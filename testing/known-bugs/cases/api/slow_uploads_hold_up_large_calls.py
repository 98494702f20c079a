"""Four slow uploads hold up every large check and detection.

Trigger: four callers have each sent 300 KB of a longer body, and go on with a byte now and then.
Control: the same large call is answered without them.
Without the fix: it gets no answer for as long as they go on.
"""

import socket

from rig.clients import send
from rig.fleet import FoundedFleet
from rig.program import background
from rig.services import changed_toy
from rig.verdict import eventually, expect, fixed_bug

LARGE = bytes(300_000)


def start_upload(host, path):
    """The socket's buffer is small, so the host has read enough to know that the body is large."""
    upload = socket.socket(socket.AF_UNIX)
    upload.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
    upload.connect(host.api)
    upload.sendall(f"POST {path} HTTP/1.1\r\nHost: host\r\nContent-Length: 900000\r\n\r\n".encode() + LARGE)
    return upload


def is_answered_beside_uploads(host, path):
    uploads, codes = [start_upload(host, path) for _ in range(4)], []
    background(lambda: codes.append(host.call(path, LARGE)[0]))

    def is_answered():
        for upload in uploads:
            send(upload, b".")
        return any(codes)

    return eventually(is_answered)


@fixed_bug("clients-8")
def case():
    ignores_large = ("    sink = 0;", "    if (size > 1000) return 0;")
    host = FoundedFleet(hosts=6, service=changed_toy(0, ignores_large, max_request_bytes=1 << 20)).hosts[0]
    for call in "check", "detections":
        path = f"/v1/services/{host.service}/{call}"
        assert host.call(path, LARGE)[0]
        expect(is_answered_beside_uploads(host, path), f"a large call to {call} is answered")
