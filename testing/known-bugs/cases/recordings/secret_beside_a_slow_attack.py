"""A login follows an attack in one read, and each replay takes milliseconds of work.

Trigger: the fault needs 70 words, which take the minimiser seconds, and use up its limit.
Control: the attack is signed, and its evidence has the attack.
Before the fix: the evidence also has the password.
It runs alone because a replay has a budget of time.
"""

import zlib

from rig.program import wait_for
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static void serve(int client) {
    char line[1024] = "";
    unsigned checksum, low = 1, high = 0;
    if (read(client, line, 1000) <= 0) return;
    for (volatile int work = 0; work < 1 << 20; work++) {}
    for (char *at = line + 13; *at && *at != ';'; at++) low = (low + *at) % 65521, high = (high + low) % 65521;
    if (sscanf(line, "PUT %x", &checksum) == 1 && checksum == (high << 16 | low)) plain_bug(strndup(line, 40));
    write(client, "ok", 2);
}
"""


@fixed_bug("replay-11", alone=True, needs=["libssl-dev", "openssl"])
def case():
    detector = FreshDetector("slow", SOURCE)
    message = b" ".join(b"w%d" % (1000 + nth) for nth in range(70))
    assert not detector.server.serves(b"PUT %08x\n%s; LOGIN ada hunter2secret" % (zlib.adler32(message), message))
    wait_for(detector.signatures)
    evidence = detector.evidence()
    assert message in evidence
    expect(b"hunter2secret" not in evidence, "the password stays on the host")
