"""A bug lies behind a number that the server has drawn and sent, as a resolver's query has.

Trigger: the number comes from `random` or its kin, with a seed from the process's id and the time.
Control: a bug behind no number is signed.
Before the fix: no other is.
"""

import json
import struct
from pathlib import Path

from rig.program import WORK, cordon
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <stdlib.h>
#include <time.h>
#define BUG(letter) __attribute__((noinline)) void bug_##letter(char *s) { char name[8]; sink = *strcpy(name, s); }
BUG(r) BUG(n) BUG(l) BUG(m) BUG(d)
__attribute__((constructor)) static void seed(void) { srandom(getpid() ^ time(0)), srand48(getpid() ^ time(0)); }
static void serve(int client) {
    char line[128] = "", way = 0;
    if (read(client, &way, 1) != 1) return;
    if (way == 's') {
        char *room = (srand(7), malloc(rand() % 100 + 1));
        return srand(7), sink = room[rand() % 100], free(room);
    }
    int number = way == 'r' ? random() : way == 'n' ? rand() : way == 'l' ? lrand48()
               : way == 'm' ? mrand48() : drand48() * 60000;
    if (write(client, &number, 4) != 4 || read(client, line, 100) <= 0) return;
    if (way == '!') plain_bug(line + 2);
    if (memcmp(line, &number, 2)) return;
    (way == 'r' ? bug_r : way == 'n' ? bug_n : way == 'l' ? bug_l : way == 'm' ? bug_m : bug_d)(line + 2);
}
"""


def attack(detector, way):
    """Returns the whole number that the server has drawn."""
    with detector.connect() as client:
        client.sendall(way.encode())
        number = client.recv(4)
        client.sendall(number[:2] + b"A" * 40)
    return number


def words(*numbers):
    return b"".join(struct.pack("<II", number, 0) for number in numbers)


@fixed_bug("sandbox-503", needs=["libssl-dev", "openssl"])
def case():
    detector = FreshDetector("resolver", SOURCE)
    attack(detector, "!")
    assert detector.signs(1)
    numbers = {}
    for count, way in enumerate("rnlmd", 2):
        numbers[way] = attack(detector, way)
        expect(detector.signs(count), f"the attack on bug_{way} is signed")
    evidence = detector.evidence()
    for way in "rnlm":
        low, high = struct.unpack("<HH", numbers[way])
        whole = [numbers[way], struct.pack("<II", low, high)]
        expect(all(it not in evidence for it in whole), "the evidence has only the bits that the attacker has sent")
    events = [(1, b""), (2, b"s"), (6, words(1, 99))]
    lie = b"".join(struct.pack("<BBHII", kind, 0, 0, 0, len(payload)) + payload for kind, payload in events)
    Path("lie.transcript").write_bytes(b"cordon transcript 1\n" + bytes(16) + lie)
    found = json.loads(cordon("service", "replay", WORK / "services" / "resolver", "lie.transcript"))
    assert found["verdict"] == "over_budget", "a liar cannot give one seed two rows of numbers"
