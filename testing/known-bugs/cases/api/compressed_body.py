"""`check` allows an exploit whose body is compressed.

Trigger: the call has `Content-Encoding: gzip`, or that among its transfer codings.
Control: the plain exploit is blocked.
Before the fix: the compressed bytes are replayed, and the answer is `allow`.
"""

import gzip
import socket

from rig.fleet import FoundedFleet
from rig.services import bug
from rig.verdict import expect, fixed_bug


@fixed_bug("clients-36")
def case():
    fleet, body = FoundedFleet(hosts=7), gzip.compress(bug(1), mtime=0)
    fleet.confirm(bug(1))
    for rest in (
        b"Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body),
        b"Transfer-Encoding: gzip, chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n" % (len(body), body),
    ):
        with socket.socket(socket.AF_UNIX) as caller:
            caller.connect(fleet.hosts[0].api)
            caller.sendall(b"POST /v1/services/toy/check HTTP/1.1\r\nHost: host\r\n" + rest)
            expect(caller.recv(12) == b"HTTP/1.1 415", "the call is refused")
