"""No read times out in a replay, so a bug on that error path gets no signature.

Trigger: the client outwaits `SO_RCVTIMEO`.
Control: the same server's plain bug is signed.
Before the fix: the detector saw the fault, and it got no signature.
"""

from rig.recordings import Detector
from rig.verdict import expect, fixed_bug

SERVE = r"""
    setsockopt(client, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 200000}, sizeof(struct timeval));
    write(client, "ok", 2);
    if (read(client, line + 100, 1) < 0) second_bug(line);
"""


@fixed_bug("verdict-7")
def case():
    detector = Detector(SERVE)
    with detector.connect() as client:
        client.sendall(b"x" * 40)
        assert client.recv(2) == b"ok"
        expect(detector.signs_second_bug(), "the attack that needs a time-out is signed")
