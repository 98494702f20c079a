"""What a server reads from a client through `stdin` is not recorded.

Trigger: the server makes the connection its standard input.
Control: the same server's plain bug is signed.
Before the fix: the detector sees the fault, and it gets no signature.
"""

from rig.recordings import Detector
from rig.verdict import expect, fixed_bug

SERVE = r"""
    dup2(client, 0), write(client, "ok", 2);
    if (fgets(line, 100, stdin)) second_bug(line);
"""


@fixed_bug("verdict-13")
def case():
    detector = Detector(SERVE)
    with detector.connect() as client:
        client.sendall(b"hello")
        assert client.recv(2) == b"ok"
        client.sendall(b"x" * 40 + b"\n")
    expect(detector.signs_second_bug(), "the attack that is read from stdin is signed")
