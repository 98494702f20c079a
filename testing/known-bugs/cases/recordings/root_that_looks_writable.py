"""In the sandbox, a user who has given up root still seems able to write to root's folders.

Trigger: as in vsftpd, a session becomes nobody, and refuses to go on if it can write to `/`.
Control: the same server's plain bug is signed, and a real session passes that test.
Before the fix: the detector saw the fault, and it got no signature.
"""

from rig.recordings import Detector
from rig.verdict import expect, fixed_bug

SERVE = r"""
    if (fork()) return;
    if (setgid(65534) || setuid(65534)) _exit(1);
    if (!access("/", W_OK)) _exit(2);
    second_bug(line), write(client, "ok", 2), _exit(0);
"""


@fixed_bug("user-221")
def case():
    detector = Detector(SERVE)
    assert detector.server.serves(b"ada")
    assert not detector.server.serves(b"x" * 40)
    expect(detector.signs_second_bug(), "the attack behind the test of access is signed")
