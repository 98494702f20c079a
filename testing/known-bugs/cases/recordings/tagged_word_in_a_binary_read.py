"""A request has a binary line and then a line of text, which is a tag and a password. The third such request overflows.

Trigger: two clients log in before the attack. They have a connection each, or share a proxy's.
Control: the attack is signed.
Before the fix: the evidence held both passwords, since the fault needs the first letter of each word.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static void serve(int client) {
    static int count;
    char line[128] = "";
    while (read(client, line, 16) > 0) {
        if (!memcmp(line, "\201\r\nP", 4) && ++count == 3) second_bug(line);
        send(client, "ok", 2, MSG_NOSIGNAL);
    }
}
"""
START = b"\x81\r\nP"
ATTACK = START + b"x" * 12
PASSWORDS = b"alicessecret", b"secretofbobs"


def leaks(name, is_shared):
    detector = FreshDetector(name, SOURCE)
    if is_shared:
        with detector.connect() as proxy:
            for password in PASSWORDS:
                proxy.sendall(START + password)
                assert proxy.recv(2) == b"ok"
            proxy.sendall(ATTACK)
    else:
        assert all(detector.server.serves(START + it) for it in PASSWORDS) and not detector.server.serves(ATTACK)
    assert detector.signs(1)
    evidence = detector.evidence()
    detector.fleet.stop()
    return any(password in evidence for password in PASSWORDS)


@fixed_bug("verdict-301", needs=["libssl-dev", "openssl"])
def case():
    expect(not leaks("apart", False), "the evidence holds no other connection's password")
    expect(not leaks("shared", True), "it holds none from a shared connection")
