"""A server pauses after each wrong token, and its third request overflows whatever the first two were.

Trigger: two clients send valid tokens before the attack. They have a connection each, or share a proxy's.
Control: the attack is signed.
Before the fix: the evidence held both tokens, since a replay with a made-up one ended during the pause.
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
        for (char *at = line; *at; at++) sum += *at;
        send(client, sum % 26 ? "no" : "ok", 2, MSG_NOSIGNAL);
        if (sum % 26) PAUSE;
        if (!IS_SHARED) return;
    }
}
"""
TOKENS = [it + bytes([ord("h") + -sum(it) % 26]) for it in (b"secretwordalice", b"secretwordofbob")]
ATTACK = b"x" * 16


def leaks(name, pause, is_shared):
    detector = FreshDetector(name, SOURCE.replace("PAUSE", pause).replace("IS_SHARED", str(int(is_shared))))
    if is_shared:
        with detector.connect() as proxy:
            for token in TOKENS:
                proxy.sendall(token)
                assert proxy.recv(2) == b"ok"
            proxy.sendall(ATTACK)
    else:
        assert all(map(detector.server.serves, TOKENS)) and not detector.server.serves(ATTACK)
    assert detector.signs(1)
    evidence = detector.evidence()
    detector.fleet.stop()
    return any(token in evidence for token in TOKENS)


@fixed_bug("verdict-300", needs=["libssl-dev", "openssl"])
def case():
    expect(not leaks("apart", "poll(0, 0, 300)", False), "a timer leaves no other connection's token in the evidence")
    expect(not leaks("asleep", "usleep(300000)", True), "a sleep leaves no token of a shared connection there")
    expect(not leaks("timed", "poll(0, 0, 300)", True), "a timer leaves no token of a shared connection there")
