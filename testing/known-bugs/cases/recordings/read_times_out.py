"""No read times out in a replay, so a bug on that error path gets no signature.

Trigger: the client outwaits `SO_RCVTIMEO`.
Control: the same server's plain bug is signed.
Expected failure: the detector sees the fault, and it gets no signature.
"""

from rig.recordings import Detector
from rig.verdict import expect, open_bug

SERVE = r"""
    setsockopt(client, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 200000}, sizeof(struct timeval));
    write(client, "ok", 2);
    if (read(client, line + 100, 1) < 0) second_bug(line);
"""


@open_bug("verdict-7")
def case():
    detector = Detector(SERVE)
    with detector.connect() as client:
        client.sendall(b"x" * 40)
        assert client.recv(2) == b"ok"
        expect(detector.signs_second_bug(), "the attack that needs a time-out is signed")
