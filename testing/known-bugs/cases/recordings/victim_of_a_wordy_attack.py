"""An attacker stores a message with a checksum, and another client's request trips over it.

Trigger: the message has 70 words, all of which the fault needs.
Control: with 10 words, the other client's password is overwritten.
Before the fix: the evidence has that password.
It runs alone because the minimiser stops at a deadline in real time.
"""

import zlib

from rig.program import wait_for
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static void serve(int client) {
    static char stored[41];
    char line[1024] = "";
    unsigned checksum, low = 1, high = 0;
    if (read(client, line, 1000) <= 0) return;
    for (char *at = line + 13; *at; at++) low = (low + *at) % 65521, high = (high + low) % 65521;
    if (sscanf(line, "PUT %x", &checksum) == 1 && checksum == (high << 16 | low)) memcpy(stored, line + 13, 40);
    if (!strncmp(line, "LIST ", 5)) plain_bug(stored);
    if (!strncmp(line, "SHOW ", 5)) second_bug(stored);
    write(client, "ok", 2);
}
"""


@fixed_bug("verdict-211", alone=True, needs=["libssl-dev", "openssl"])
def case():
    detector = FreshDetector("board", SOURCE)

    def leaks(words, command):
        before = detector.signatures()
        message = b" ".join(b"w%d" % (1000 + nth) for nth in range(words))
        assert detector.server.serves(b"PUT %08x %s" % (zlib.adler32(message), message))
        assert not detector.server.serves(command + b" ada hunter2secret")
        wait_for(lambda: detector.signatures() > before)
        evidence = detector.evidence()
        assert message in evidence
        return b"hunter2secret" in evidence

    assert not leaks(10, b"LIST")
    expect(not leaks(70, b"SHOW"), "the other client's password stays on the host")
