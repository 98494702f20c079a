"""A bug lies behind a number that the server has drawn and sent, as a resolver's query has.

Trigger: the number comes from `random` or its kin, with a seed from the process's id and the time.
Control: a bug behind no number is signed.
Before the fix: no other is.
"""

import json
import re
import struct
from pathlib import Path

from rig.program import WORK, cordon
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <stdlib.h>
#include <time.h>
#define BUG(letter) __attribute__((noinline)) void bug_##letter(char *s) { char name[8]; sink = *strcpy(name, s); }
BUG(r) BUG(n) BUG(l) BUG(m) BUG(d) BUG(f) BUG(w) BUG(y)
__attribute__((constructor)) static void seed(void) { srandom(getpid() ^ time(0)), srand48(getpid() ^ time(0)); }
static void serve(int client) {
    char line[128] = "", way = 0;
    if (read(client, &way, 1) != 1) return;
    if (way == 's') {
        char *room = (srand(7), malloc(rand() % 100 + 1));
        return srand(7), sink = room[rand() % 100], free(room);
    }
    if (way == 'f' || way == 'y') {
        static int visits;
        long one = lrand48(), two = lrand48();
        read(client, line, 100);
        if (way == 'y' && (srand(1), visits++)) bug_y(line);
        if (way == 'f' && one % 7 == 3 && two % 3 == 1) dprintf(1, "drew %ld %ld\n", one, two), bug_f(line);
        return (void)write(client, "ok", 2);
    }
    int number = way == 'r' ? random() : way == 'n' ? rand() : way == 'l' ? lrand48()
               : way == 'm' || way == 'w' ? mrand48() : drand48() * 60000;
    if (write(client, &number, 4) != 4 || read(client, line, 100) <= 0) return;
    if (way == '!') plain_bug(line + 2);
    if (way == 'w' && !memcmp(line, &number, 4)) bug_w(line + 4);
    if (way == 'w' || memcmp(line, &number, 2)) return;
    (way == 'r' ? bug_r : way == 'n' ? bug_n : way == 'l' ? bug_l : way == 'm' ? bug_m : bug_d)(line + 2);
}
"""


def attack(detector, way):
    """Returns the whole number that the server has drawn."""
    with detector.connect() as client:
        client.sendall(way.encode())
        number = client.recv(4)
        client.sendall(number[:4 if way == "w" else 2] + b"A" * 40)
    return number


@fixed_bug("sandbox-503", needs=["libssl-dev", "openssl"])
def case():
    detector = FreshDetector("resolver", SOURCE)
    attack(detector, "!")
    assert detector.signs(1)
    numbers = {}
    for count, way in enumerate("rnlmdw", 2):
        numbers[way] = attack(detector, way)
        expect(detector.signs(count), f"the attack on bug_{way} is signed")
    while detector.server.serves(b"f" + b"A" * 40):
        pass
    assert detector.signs(8), "a fault that some numbers lead to is signed"
    assert detector.server.serves(b"y-") and not detector.server.serves(b"y" + b"A" * 40)
    assert detector.signs(9), "a fault that needs no number is signed in a server that seeds for each request"
    drawn = re.search(r"drew (\d+) (\d+)", detector.server.process.said())
    secrets = [*(numbers[way] for way in "rnlm"), *(struct.pack("<I", int(it)) for it in drawn.groups())]
    evidence = detector.evidence()
    assert all(it not in evidence for it in secrets), "the evidence has no whole number that no client was sent"
    events = [(1, b""), (2, b"s"), (6, b"cordon note 1d" + struct.pack("<HQQ", 16, 1, 99))]
    lie = b"".join(struct.pack("<BBHII", kind, 0, 0, 0, len(payload)) + payload for kind, payload in events)
    Path("lie.transcript").write_bytes(b"cordon transcript 1\n" + bytes(16) + lie)
    found = json.loads(cordon("service", "replay", WORK / "services" / "resolver", "lie.transcript"))
    assert found["verdict"] == "clean", "a liar cannot give one seed two rows of numbers"
