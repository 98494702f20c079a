"""While the minimiser overwrites one attack, the detector's next bug waits for its signature.

Trigger: a fault needs 600 words, since they have a checksum, and its request takes tens of milliseconds of work.
Control: both bugs are signed in the end. Behind an attack of two words, the plain bug is signed within 2 s.
Before the fix: behind the long attack it took several times as long.
"""

import zlib

from rig.program import timed, wait_for
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug, say

SOURCE = r"""
static void serve(int client) {
    char line[8192] = "";
    unsigned checksum, low = 1, high = 0;
    if (read(client, line, 8000) <= 0) return;
    if (*line == '!') return plain_bug(line);
    for (volatile int work = 0; work < 1500000; work++) {}
    for (char *at = line + 13; *at; at++) low = (low + *at) % 65521, high = (high + low) % 65521;
    if (sscanf(line, "PUT %x", &checksum) == 1 && checksum == (high << 16 | low)) second_bug(strndup(line, 40));
    write(client, "ok", 2);
}
"""


def seconds_behind(pairs):
    detector = FreshDetector(f"behind{pairs}", SOURCE)
    message = b" ".join(b"key%d=value%d" % (1000 + nth, nth) for nth in range(pairs))
    assert not detector.server.serves(b"PUT %08x\n%s" % (zlib.adler32(message), message))

    def attack():
        assert not detector.server.serves(b"!" * 40)
        wait_for(lambda: detector.host.check(b"!" * 40).get("entry"))

    seconds = timed(attack)
    say(f"the plain bug took {seconds:.1f} s")
    wait_for(lambda: detector.signatures() == 2)
    detector.fleet.stop()
    return seconds


@fixed_bug("verdict-285", alone=True, needs=["libssl-dev", "openssl"])
def case():
    assert seconds_behind(1) < 2
    expect(seconds_behind(300) < 2, "the plain bug is signed within 2 s")
