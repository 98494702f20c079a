"""A server decrypts its input by its own code, under a key that no replay has.

Trigger: an encrypted attack, which shares a read with the plain greeting, and ends in a later read.
Control: the same server answers a harmless request.
Before the fix: the transcript holds only ciphertext, and the attack gets no signature.
"""

import itertools

from rig.program import wait_for
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

# A child reads and decrypts, and hands each frame to its parent, as with privilege separation.
SOURCE = r"""
#include <stdbool.h>
bool cordon_is_replay(void);
void cordon_opened(int descriptor, const void *sealed, const void *plain, size_t length);
static void decrypt(int client, int parent) {
    unsigned char input[1024], plain[256], key = 1 + (__builtin_ia32_rdtsc() >> 8) % 255;
    size_t have = 0, used = 6, count = 0;
    write(client, &key, 1);
    for (long more; (more = read(client, input + have, sizeof input - have)) > 0; write(client, "+", 1))
        for (have += more; have >= used + 64; used += 64) {
            for (int at = 0; at < 64; at++) plain[at] = input[used + at] ^ (cordon_is_replay() ? 0 : key + count++);
            cordon_opened(client, input + used, plain, 64);
            write(parent, plain, 64);
        }
}
static void serve(int client) {
    int ends[2];
    char frame[65] = "";
    pipe(ends);
    if (!fork()) decrypt(client, ends[1]), _exit(0);
    for (close(ends[1]); read(ends[0], frame, 64) > 0; write(client, "ok", 2))
        if (!strncmp(frame, "name ", 5)) second_bug(frame + 5);
    close(ends[0]), wait(0);
}
"""


def answers(detector, name):
    with detector.connect() as client:
        stream = itertools.count(client.recv(1)[0])
        frames = b"password swordfish".ljust(64, b"\0") + (b"name " + name).ljust(64, b"\0")
        sealed = b"hello\n" + bytes(byte ^ next(stream) % 256 for byte in frames)
        client.sendall(sealed[:100])
        heard = b""
        while len(heard) < 3:
            heard += client.recv(1)
        client.sendall(sealed[100:])
        client.shutdown(1)
        return len(name) > 8 or (heard + client.makefile("rb").read()).count(b"ok")


def is_signed(detector):
    return any(it["kind"] == "signature" for it in detector.host.log())


@fixed_bug("sandbox-505")
def case():
    detector = FreshDetector("sealed", SOURCE)
    assert answers(detector, b"ada") == 2
    answers(detector, b"A" * 40)
    wait_for(lambda: is_signed(detector) or '"event":"unreproduced"' in detector.host.said())
    expect(is_signed(detector), "the attack is signed")
    expect(b"swordfish" not in detector.evidence(), "the password stays behind")
