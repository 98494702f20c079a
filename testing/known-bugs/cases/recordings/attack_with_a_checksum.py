"""A server checks a message's checksum before it reaches its bug, so the fault needs every word.

Trigger: the attack is one message of 8,000 different words, in under 64 KB.
Control: the same server's plain bug is signed.
Before the fix: the minimiser runs out of time, and the attack gets no signature.
It runs alone because the minimiser stops at a deadline in real time.
"""

import zlib

from rig.recordings import Detector
from rig.verdict import expect, fixed_bug

SERVE = r"""
    static unsigned char body[1 << 16];
    unsigned length = 0, checksum = 0, low = 1, high = 0;
    sscanf(line, "PUT %u %x", &length, &checksum);
    write(client, "ok", 2);
    if (length >= sizeof body || recv(client, body, length, MSG_WAITALL) != length) return;
    for (int at = 0; at < length; at++) low = (low + body[at]) % 65521, high = (high + low) % 65521;
    if (checksum == (high << 16 | low)) second_bug(strndup(body, 40));
"""


@fixed_bug("verdict-201", alone=True)
def case():
    detector = Detector(SERVE)
    body = b" ".join(b"w%d" % nth for nth in range(1000, 9000))
    with detector.connect() as client:
        client.sendall(b"PUT %d %x" % (len(body), zlib.adler32(body)))
        assert client.recv(2) == b"ok"
        client.sendall(body)
        expect(detector.signs_second_bug(), "the attack is signed")
