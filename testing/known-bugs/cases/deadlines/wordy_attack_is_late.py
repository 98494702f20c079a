"""An attack of a few dozen lines, with a binary value among them, takes seconds to be signed.

Trigger: as in Redis, the protocol is text with lengths, and a timer does some work ten times a second.
Control: an attack of one word is signed within 1 s.
Before the fix: the long one took several seconds, since each of its bytes had a replay that waited out the timer.
"""

import time

from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug, say

ATTACK = b"".join(b"$%d\r\nk%d\r\n" % (2, it % 10) for it in range(20)) + b"$4\r\n\x81\x92\xa3\xb4\r\n" + b"x" * 40
SOURCE = r"""
#include <poll.h>
#include <time.h>
static void serve(int client) {
    char text[1024] = "", *at = text;
    if (fork()) return;
    read(client, text, sizeof text - 1);
    if (*text == '!') plain_bug(text);
    int count = 0;
    for (; *at == '$' && !memcmp(at + 2, "\r\n", 2) && at[1] - '0' < 9u; count++) {
        at += 4 + at[1] - '0';
        if (*at++ != '\r' || *at++ != '\n') break;
    }
    if (count == 21) second_bug(at);
    while (!poll(&(struct pollfd){client, POLLIN}, 1, 100))
        for (int turn = 0; turn < 1000000; turn++) sink++;
    _exit(0);
}
"""


@fixed_bug("verdict-262", alone=True, needs=["libssl-dev", "openssl"])
def case():
    detector = FreshDetector("wordy", SOURCE)

    def seconds_to_sign(count, attack):
        began = time.time()
        with detector.connect() as client:
            client.sendall(attack)
            assert detector.signs(count)
        return time.time() - began

    short, long = seconds_to_sign(1, b"!" * 40), seconds_to_sign(2, ATTACK)
    say(f"{short:.2f} s for the short attack, and {long:.2f} s for the long one")
    assert short <= 1
    expect(long <= 1, "the long attack is signed within 1 s")
