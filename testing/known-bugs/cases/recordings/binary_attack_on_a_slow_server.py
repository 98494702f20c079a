"""A server works for tens of milliseconds on each message, and checks its checksum before it reaches its bug.

Trigger: the attack is 1 KB of binary data.
Control: the same server's plain bug is signed.
Before the fix: the minimiser runs out of time while it tries each byte, and the attack gets no signature.
It runs alone because the minimiser stops at a deadline in real time.
"""

import zlib

from rig.recordings import Detector
from rig.verdict import expect, fixed_bug

SERVE = r"""
    static unsigned char body[1024];
    unsigned checksum = 0, low = 1, high = 0;
    const int is_put = sscanf(line, "PUT %x", &checksum) == 1;
    write(client, "ok", 2);
    if (!is_put || recv(client, body, sizeof body, MSG_WAITALL) != sizeof body) return;
    for (int at = 0; at < 1 << 24; at++) low = (low + body[at % 1024]) % 65521, high = (high + low) % 65521;
    if (checksum == (high << 16 | low)) second_bug(strndup(body, 40));
"""


@fixed_bug("verdict-203", alone=True)
def case():
    detector = Detector(SERVE)
    body = bytes(reversed(range(256))) * 4
    with detector.connect() as client:
        client.sendall(b"PUT %x" % zlib.adler32(body * (1 << 14)))
        assert client.recv(2) == b"ok"
        client.sendall(body)
        expect(detector.signs_second_bug(), "the attack is signed")
