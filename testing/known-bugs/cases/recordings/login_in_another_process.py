"""Each process records only its own reads and its ancestors'.

Trigger: a child reads the login, and its parent the attack.
Control: the same server's plain bug is signed.
Before the fix: the detector saw the fault, and it got no signature.
"""

from rig.recordings import Detector
from rig.verdict import expect, fixed_bug

SERVE = r"""
    int status = 1;
    write(client, "ok", 2);
    if (!fork()) _exit(read(client, line, 100) != 5);
    wait(&status), write(client, "ok", 2);
    if (!status && read(client, line, 100) > 0) second_bug(line);
"""


@fixed_bug("user-3")
def case():
    detector = Detector(SERVE)
    with detector.connect() as client:
        for request in (b"hello", b"login"):
            client.sendall(request)
            assert client.recv(2) == b"ok"
        client.sendall(b"x" * 40)
    expect(detector.signs_second_bug(), "the attack behind the login is signed")
