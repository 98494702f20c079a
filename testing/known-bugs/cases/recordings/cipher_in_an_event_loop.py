"""A server with a cipher of its own reads from two clients, and then decrypts the input of each.

Trigger: an attack is read first, and another client's request after it.
Control: the server answers two harmless requests.
Before the fix: the attack's plain text is filed under the other client, and gets no signature.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <stdbool.h>
bool cordon_is_replay(void);
void cordon_opened(int descriptor, const void *sealed, const void *plain, size_t length);
static void serve(int client) {
    static int clients[2], count;
    unsigned char input[2][64] = {0}, plain[65] = "";
    if (clients[count++] = dup(client), count < 2) return;
    for (int nth = count = 0; nth < 2; nth++) recv(clients[nth], input[nth], 64, MSG_WAITALL);
    for (int nth = 0; nth < 2; close(clients[nth++])) {
        for (int at = 0; at < 64; at++) plain[at] = input[nth][at] ^ (cordon_is_replay() ? 0 : 0x80 + at);
        cordon_opened(clients[nth], input[nth], plain, 64);
        if (!strncmp(plain, "name ", 5)) second_bug(plain + 5);
        send(clients[nth], "ok", 2, MSG_NOSIGNAL);
    }
}
"""


def send(detector, *requests):
    clients = [detector.connect() for _ in requests]
    for client, request in zip(clients, requests, strict=True):
        client.sendall(bytes(byte ^ 0x80 + at for at, byte in enumerate(request.ljust(64, b"\0"))))
    return clients


@fixed_bug("sandbox-523")
def case():
    detector = FreshDetector("batch", SOURCE)
    assert [it.recv(2) for it in send(detector, b"name ada", b"name bob")] == [b"ok", b"ok"]
    _clients = send(detector, b"name " + b"A" * 40, b"password swordfish")
    expect(detector.signs(1), "the attack is signed")
    expect(b"swordfish" not in detector.evidence(), "the other client's password stays behind")
