"""An attack needs one request from another client, whatever its token is. A stand-in only makes the server slow.

Trigger: a token with a row of zeroes takes several seconds, which is longer than a trial may.
Control: the token is overwritten if that takes no time.
Before the fix: the evidence held it.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
void *memmem(const void *, size_t, const void *, size_t);
static void serve(int client) {
    static int count;
    char line[128] = "";
    const long size = read(client, line, 100);
    if (size <= 0) return;
    if (*line == '!') return count ? plain_bug(line) : (void)0;
    if (memmem(line, size, "0000", 4) || memmem(line, size, "aaaa", 4) || memmem(line, size, "\0\0\0\0", 4))
        for (long turn = 0; turn < TURNS; turn++) sink += turn;
    count++, write(client, "ok", 2);
}
"""
TOKEN = b"rmzq857Qwp8hQ4g5GxpK"


def keeps_token(name, turns):
    detector = FreshDetector(name, SOURCE.replace("TURNS", str(turns)))
    assert detector.server.serves(b"PUT " + TOKEN + b"\n") and not detector.server.serves(b"!" * 40)
    return not detector.signs(1) or TOKEN not in detector.evidence()


@fixed_bug("verdict-532", alone=True)
def case():
    assert keeps_token("quick", turns=0)
    expect(keeps_token("slow", turns=10**10), "the token stays on the host")
