"""A proxy sends 20 clients' requests and then an attack, all on one connection.

Trigger: the server reads each request in five equal parts.
Control: the attack is signed, and the exported evidence shows it.
Before the fix: the evidence also holds other clients' tokens.
It runs alone because the minimiser stops at a deadline in real time.
"""

from rig.program import wait_for
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static void serve(int client) {
    for (char line[81] = "";; write(client, "ok", 2)) {
        for (int n = 0; n < 80; n += 16)
            if (recv(client, line + n, 16, MSG_WAITALL) != 16) return;
        if (!strncmp(line, "ATTACK", 6)) plain_bug(line + 16);
        else if (strncmp(line, "GET", 3)) return;
    }
}
"""


@fixed_bug("verdict-91", alone=True)
def case():
    detector = FreshDetector("fields", SOURCE)
    with detector.connect() as proxy:
        for n in range(20):
            fields = ["GET", f"user-{n}", f"token-of-{n}", f"table-{n}", f"key-{n}"]
            proxy.sendall(b"".join(field.encode().ljust(16, b"\0") for field in fields))
            assert proxy.recv(2) == b"ok"
        proxy.sendall((b"ATTACK" + b"x" * 59).ljust(80, b"\0"))
        wait_for(lambda: detector.signatures() == 1)
    evidence = detector.evidence()
    assert b"ATTACK" in evidence
    expect(b"token-of-" not in evidence, "the evidence holds no other client's token")
