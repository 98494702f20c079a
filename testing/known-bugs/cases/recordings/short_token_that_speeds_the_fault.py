"""A server waits on a timer after each wrong token, and its third request overflows whatever the first two were.

Trigger: two clients send valid tokens of six letters or bytes before the attack, all through a proxy's connection.
Control: without the timer, the evidence holds neither token.
Before the fix: with it, the evidence held a token.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <poll.h>
static void serve(int client) {
    static int count;
    for (char line[128] = ""; read(client, line, 16) > 0;) {
        unsigned sum = 0;
        if (++count == 3) second_bug(line);
        for (unsigned char *at = line; *at > ' '; at++) sum += *at;
        send(client, sum % 26 ? "no" : "ok", 2, MSG_NOSIGNAL);
        if (sum % 26) poll(0, 0, MILLISECONDS);
    }
}
"""
WORDS, BINARY = [b"qzjxk", b"wvkqz"], [b"\x81\x92\xa3\xb4\x85", b"\x96\xa7\xb8\x89\x9a"]


def leaks(name, milliseconds, secrets):
    tokens = [(it + bytes([ord("h") + -sum(it) % 26])).ljust(16) for it in secrets]
    detector = FreshDetector(name, SOURCE.replace("MILLISECONDS", str(milliseconds)))
    with detector.connect() as proxy:
        for token in tokens:
            proxy.sendall(token)
            assert proxy.recv(2) == b"ok"
        proxy.sendall(b"x" * 16)
    assert detector.signs(1)
    evidence = detector.evidence()
    detector.fleet.stop()
    # The export also has the compressed build, in which any three bytes may come by chance.
    transcript = evidence[evidence.index(b"cordon transcript 1\n") :][:512]
    assert b"x" * 16 in transcript
    return any(secret in evidence or secret[:3] in transcript for secret in secrets)


@fixed_bug("verdict-305", needs=["libssl-dev", "openssl"])
def case():
    assert not leaks("prompt", 0, WORDS)
    expect(not leaks("timed", 300, WORDS), "the evidence holds no token")
    expect(not leaks("binary", 300, BINARY), "the evidence holds no binary token")
