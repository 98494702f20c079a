"""An attacker can push the first half of its attack out of the recording.

Trigger: it stores a name, makes 100 more connections like that one, sends 3 MB, and then has the name used.
Control: without those connections, such an attack is signed.
Expected failure: the detector sees the fault, and it gets no signature.
"""

from rig.recordings import Detector
from rig.verdict import expect, open_bug

SERVE = r"""
    static char first[128], stored[128], junk[4096];
    if (*line == 'y') strcpy(first, line);
    if (*line == 'x' && line[9] != '-') strcpy(stored, line);
    write(client, "ok", 2);
    while (read(client, junk, sizeof junk) > 0) {}
    if (*line == 'u') second_bug(first);
    if (*line == 'v') sink = strlen(strcpy(malloc(8), stored));
"""


def send(detector, request, flood=b""):
    with detector.connect() as client:
        client.sendall(request)
        assert client.recv(2) == b"ok"
        client.sendall(flood)


@open_bug("K6")
def case():
    detector = Detector(SERVE)
    send(detector, b"y" * 40)
    send(detector, b"use", bytes(3 << 20))
    assert detector.signs_second_bug()
    send(detector, b"x" * 40)
    for _ in range(100):
        send(detector, b"x" * 9 + b"-" * 31)
    send(detector, b"visit", bytes(3 << 20))
    expect(detector.signs(3), "the attack is signed despite the flood")
