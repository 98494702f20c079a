"""An attack uses more processor time than a replay may.

Trigger: the server counts to 8 billion before the bug.
Control: the same server's plain bug is signed.
Expected failure: the detector sees the fault, and it gets no signature.
"""

from rig.recordings import Detector
from rig.verdict import expect, open_bug

SERVE = r"""
    for (long n = 0; n < 8000000000; n++) __asm__ volatile("" : "+r"(n));
    second_bug(line);
"""


@open_bug("K7", alone=True)
def case():
    detector = Detector(SERVE)
    assert not detector.server.serves(b"x" * 40)
    expect(detector.signs_second_bug(), "the costly attack is signed")
