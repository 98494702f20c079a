"""A server takes one client at a time, and has just dropped an attacker.

Trigger: the next attack needs two connections.
Control: the same server's plain bug is signed.
Before the fix: the detector sees the fault, and it gets no signature.
"""

from rig.recordings import Detector
from rig.verdict import expect, fixed_bug

SERVE = r"""
    static char stored[128];
    do {
        if (*line == 's') strcpy(stored, line);
        if (*line == 'f') second_bug(stored);
        write(client, "ok", 2);
    } while (read(client, line, 100) > 0);
"""


@fixed_bug("verdict-98", alone=True)
def case():
    detector = Detector(SERVE)
    with detector.connect() as client:
        for request in (b"hello", b"s" * 40):
            client.sendall(request)
            assert client.recv(2) == b"ok"
    assert not detector.server.serves(b"f")
    expect(detector.signs_second_bug(), "the attack over two connections is signed")
