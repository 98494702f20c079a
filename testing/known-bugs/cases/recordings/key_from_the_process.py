"""A server that encrypts by itself, with a key that no replay has, is called protected until it is attacked.

Trigger: as in an SSH server, a session's key comes from more than recorded random bytes. Here that is its process id.
Control: the same server's plain bug is signed.
Expected failure: the detector sees the fault, and it gets no signature.
"""

from rig.recordings import Detector
from rig.verdict import expect, open_bug

SERVE = r"""
    int key = getpid() + getppid() * 65536, answer[16] = {0};
    write(client, &key, sizeof key);
    read(client, answer, 44);
    for (int at = 0; at < 11; at++) answer[at] ^= key;
    if (*answer == 0x78787878) second_bug((char *)answer);
"""


@open_bug("verdict-261")
def case():
    detector = Detector(SERVE)
    with detector.connect() as client:
        client.sendall(b"hello")
        client.sendall(bytes(it ^ ord("x") for it in client.recv(4)) * 11)
        expect(detector.signs_second_bug(), "the encrypted attack is signed")
