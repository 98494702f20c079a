"""An attacker can push the first half of its attack out of the recording.

Trigger: it stores a name, sends 3 MB on another connection, and then has the name used.
Control: the same server's plain bug is signed.
Expected failure: the detector sees the fault, and it gets no signature.
"""

from rig.recordings import Detector
from rig.verdict import expect, open_bug

SERVE = r"""
    static char stored[128], junk[4096];
    if (*line == 'x') strcpy(stored, line);
    write(client, "ok", 2);
    while (read(client, junk, sizeof junk) > 0) {}
    if (*line != 'x') second_bug(stored);
"""


@open_bug("K6")
def case():
    detector = Detector(SERVE)
    with detector.connect() as client:
        client.sendall(b"x" * 40)
        assert client.recv(2) == b"ok"
    with detector.connect() as client:
        client.sendall(b"use")
        assert client.recv(2) == b"ok"
        client.sendall(bytes(3 << 20))
    expect(detector.signs_second_bug(), "the attack is signed despite the flood")
