"""Four slow uploads that declare 16 MiB make every large check `busy` on an idle host.

Trigger: four callers have each sent 300 KB of such a body, and go on with a byte each second.
Control: if they declare 1 MiB, a confirmed exploit of 297 KB is blocked.
Expected failure: that exploit is not blocked.
"""

import socket
import time

from rig.clients import send
from rig.fleet import FoundedFleet
from rig.lengths import CHECKS_LENGTH, untrimmable_bug
from rig.services import changed_toy
from rig.verdict import expect, fixed_bug, say


def blocks_beside_uploads(host, declared):
    path, replies = f"/v1/services/{host.service}/check", []
    uploads = [socket.socket(socket.AF_UNIX) for _ in range(4)]
    for upload in uploads:
        upload.connect(host.api)
        upload.sendall(f"POST {path} HTTP/1.1\r\nHost: host\r\nContent-Length: {declared}\r\n\r\n".encode())
        upload.sendall(bytes(300_000))
    for _ in range(3):
        time.sleep(1)
        for upload in uploads:
            send(upload, b".")
        replies.append(host.call(path, untrimmable_bug(0, 297_000))[1])
    for upload in uploads:
        upload.close()
    say(f"beside uploads of {declared} bytes:", [(reply.get("verdict"), reply.get("reason")) for reply in replies])
    return all(reply.get("verdict") == "block" for reply in replies)


@fixed_bug("stress-33", alone=True)
def case():
    fleet = FoundedFleet(hosts=6, service=changed_toy(0, CHECKS_LENGTH))
    fleet.confirm(untrimmable_bug(0, 8))
    assert blocks_beside_uploads(fleet.hosts[0], 1 << 20)
    expect(blocks_beside_uploads(fleet.hosts[0], 16 << 20), "a large exploit is blocked beside the largest uploads")
