"""A bug lies on the error path of a read.

Trigger: the client resets its connection.
Control: the same server's plain bug is signed.
Before the fix: the detector sees the fault, and it gets no signature.
"""

import socket
import struct

from rig.recordings import Detector
from rig.verdict import expect, fixed_bug

SERVE = r"""
    write(client, "ok", 2);
    if (read(client, line + 100, 1) < 0) second_bug(line);
"""


@fixed_bug("verdict-7")
def case():
    detector = Detector(SERVE)
    with detector.connect() as client:
        client.sendall(b"x" * 40)
        assert client.recv(2) == b"ok"
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    expect(detector.signs_second_bug(), "the attack that needs a reset is signed")
