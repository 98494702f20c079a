"""Other clients' requests come in one piece with an attack, which needs none of them. None can be overwritten.

Trigger: each has a kind, a length and a checksum, and draws no reply. The server hangs up at any that is wrong.
Control: they stay on the host if the server ignores the checksum.
Expected failure: the evidence holds them.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, open_bug

SOURCE = r"""
static void serve(int client) {
    static unsigned char input[4096];
    const long size = read(client, input, sizeof input - 1);
    for (unsigned char *it = input, sum; it + 2 < input + size; it += 3 + it[1]) {
        if (*it == '!') return plain_bug(it);
        for (int at = sum = 0; at < it[1]; at++) sum = sum * 33 + it[2 + at];
        if (*it != 'P' || (CHECKS && sum != it[2 + it[1]])) return;
    }
}
"""
SECRETS = [b"4111222233334444", b"swordfish-of-ada"]


def request(body):
    checksum = sum(byte * 33**at for at, byte in enumerate(reversed(body)))
    return b"P" + bytes([len(body)]) + body + bytes([checksum % 256])


def keeps_secrets(name, checks):
    detector = FreshDetector(name, SOURCE.replace("CHECKS", str(checks)))
    assert not detector.server.serves(b"".join(map(request, SECRETS)) + b"!" * 40)
    evidence = detector.evidence()
    return not any(it in evidence for it in SECRETS)


@open_bug("verdict-530")
def case():
    assert keeps_secrets("lenient", checks=0)
    expect(keeps_secrets("strict", checks=1), "the other requests stay on the host")
