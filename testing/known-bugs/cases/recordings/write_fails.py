"""No write to a client fails in a replay until the client has closed, so a bug on that error path gets no signature.

Trigger: the client reads nothing, and so outwaits `SO_SNDTIMEO`.
Control: the same server's plain bug is signed.
Expected failure: the detector sees the fault, and it gets no signature.
"""

from rig.recordings import Detector
from rig.verdict import expect, open_bug

SERVE = r"""
    static char page[1 << 16];
    setsockopt(client, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){0, 200000}, sizeof(struct timeval));
    while (line[0] == 'x' && send(client, page, sizeof page, MSG_NOSIGNAL) > 0) {}
    if (line[0] == 'x') second_bug(line);
"""


@open_bug("verdict-7")
def case():
    detector = Detector(SERVE)
    with detector.connect() as client:
        client.sendall(b"x" * 40)
        expect(detector.signs_second_bug(), "the attack that needs a failed write is signed")
