"""A bug behind a token gets no signature if `fread` drew the token.

Trigger: the server reads its token from /dev/urandom through a FILE, and the attack repeats the token.
Control: a bug behind no token is signed.
Expected failure: the second bug is not.
"""

from contextlib import suppress

from rig.recordings import Detector
from rig.verdict import expect, open_bug

SERVE = r"""
    unsigned long drawn;
    char token[32];
    FILE *device = fopen("/dev/urandom", "r");
    fread(&drawn, sizeof drawn, 1, device), fclose(device);
    write(client, token, sprintf(token, "%016lx", drawn));
    if (read(client, line, 100) == 16 && !strcmp(line, token)) second_bug(line);
"""


@open_bug("verdict-6")
def case():
    detector = Detector(SERVE)
    with detector.connect() as client, suppress(ConnectionResetError):
        client.sendall(b"hello")
        client.sendall(client.recv(16))
        client.recv(1)
    expect(detector.signs_second_bug(), "the attack is signed")
