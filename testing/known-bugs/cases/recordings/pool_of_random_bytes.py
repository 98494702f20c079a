"""A server makes its session tokens from a pool of random bytes, and an attack needs the attacker's own token.

Trigger: one call of `getrandom` fills the pool, from which other clients get their tokens too.
Control: their tokens stay on the host if each is drawn by a call of its own.
Before the fix: the evidence held the other clients' tokens.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <sys/random.h>
static char tokens[16][16];
static int count;
static void serve(int client) {
    char line[128] = "";
    if (read(client, line, 100) <= 0) return;
    if (*line == 'L') {
        if (count % AT_ONCE == 0) getrandom(tokens[count], AT_ONCE * 16, 0);
        write(client, tokens[count++], 16);
    }
    for (int at = 0; *line == 'N' && at < count; at++)
        if (!memcmp(line + 1, tokens[at], 16)) plain_bug(line + 17);
}
"""


def log_in(detector):
    with detector.connect() as client:
        client.sendall(b"L")
        return client.recv(16)


def keeps_tokens(name, at_once):
    detector = FreshDetector(name, SOURCE.replace("AT_ONCE", str(at_once)))
    own, *others = (log_in(detector) for _ in range(4))
    assert not detector.server.serves(b"N" + own + b"!" * 40)
    evidence = detector.evidence()
    assert own in evidence
    return not any(token in evidence for token in others)


@fixed_bug("verdict-380")
def case():
    assert keeps_tokens("singly", at_once=1)
    expect(keeps_tokens("pooled", at_once=16), "other clients' tokens stay on the host")
