"""An attack that needs hundreds of particular words is signed late, since each has a replay before the evidence leaves.

Trigger: the attack has a checksum over 600 words, and its request takes about 10 ms.
Control: with two words, it is signed within 1 s.
Expected failure: the long one is not.
"""

import zlib

from rig.program import timed
from rig.recordings import FreshDetector
from rig.verdict import expect, open_bug, say

SOURCE = r"""
static void serve(int client) {
    char line[8192] = "";
    unsigned checksum, low = 1, high = 0;
    if (read(client, line, 8000) <= 0) return;
    for (volatile int work = 0; work < 500000; work++) {}
    for (char *at = line + 13; *at; at++) low = (low + *at) % 65521, high = (high + low) % 65521;
    if (sscanf(line, "PUT %x", &checksum) == 1 && checksum == (high << 16 | low)) second_bug(strndup(line, 40));
}
"""


def seconds_to_sign(pairs):
    detector = FreshDetector(f"words{pairs}", SOURCE)
    message = b" ".join(b"key%d=value%d" % (1000 + nth, nth) for nth in range(pairs))

    def attack():
        assert not detector.server.serves(b"PUT %08x\n%s" % (zlib.adler32(message), message))
        assert detector.signs(1)

    seconds = timed(attack)
    say(f"{seconds:.1f} s for {2 * pairs} words")
    detector.fleet.stop()
    return seconds


@open_bug("verdict-265", alone=True, needs=["libssl-dev", "openssl"])
def case():
    assert seconds_to_sign(1) <= 1
    expect(seconds_to_sign(300) <= 1, "the long attack is signed within 1 s")
