"""The hasty search's deadline falls within a replay, and the patient search that follows asks for the same one.

Trigger: the fault needs 60 words with a token after each, and its over-read pauses half way for some work.
Control: the needed words are in the evidence.
Before the fix: the replay that was cut short reached less far, so its token seemed needed, and left the host.
It runs alone because the deadline is in real time. It falls at such a point in only some attacks, so there are eight.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
__attribute__((noinline)) void echo(char *text) {
    for (int at = 0; at < 200; at++) {
        sink = text[at];
        for (volatile int work = 0; at == 100 && work < 12000000; work++) {}
    }
}
static void serve(int client) {
    char line[8192] = "", word[16];
    if (read(client, line, 8000) <= 0) return;
    for (int nth = 0; nth < 60; nth++)
        if (sprintf(word, "opt%02dx ", nth), !strstr(line, word)) return;
    echo(calloc(16, 1));
}
"""


def leaks(name):
    detector = FreshDetector(name, SOURCE)
    detector.server.serves(b"".join(b"opt%02dx SECRET%04dtoken " % (nth, nth) for nth in range(60)))
    assert detector.signs(1)
    evidence = detector.evidence()
    detector.fleet.stop()
    assert b"opt59x" in evidence
    return b"SECRET" in evidence


@fixed_bug("verdict-400", alone=True, needs=["libssl-dev", "openssl"])
def case():
    expect(not any(leaks(f"cut{nth}") for nth in range(8)), "the evidence holds no token")
