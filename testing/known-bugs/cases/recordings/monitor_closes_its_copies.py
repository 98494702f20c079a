"""Closing a client's last duplicate does not end its recording, if a child has been left to read from it.

Trigger: a process duplicates its client and forks. It closes both copies, and then faults on what the child passes on.
Control: the same server's plain bug is signed.
"""

from rig.recordings import Detector
from rig.verdict import expect, fixed_bug

SERVE = r"""
    int copy = dup(client), ends[2];
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    if (!fork()) {
        read(ends[1], line, 1), write(client, "ok", 2);
        _exit(write(ends[1], line, read(client, line, 100)) < 0);
    }
    close(copy), close(client), close(ends[1]), write(ends[0], "g", 1);
    if (read(ends[0], line, 100) > 0) second_bug(line);
"""


@fixed_bug("user-283")
def case():
    detector = Detector(SERVE)
    with detector.connect() as client:
        client.sendall(b"hello")
        assert client.recv(2) == b"ok"
        client.sendall(b"x" * 40)
        expect(detector.signs_second_bug(), "the attack that the child passed on is signed")
