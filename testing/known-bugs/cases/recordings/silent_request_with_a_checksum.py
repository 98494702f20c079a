"""Other clients' requests come in one piece with an attack, which needs none of them. None can be overwritten.

Each has a kind, a length and a checksum, and draws no reply. The server hangs up at any that is wrong.

Trigger: the piece begins with a greeting that the attack needs, and that the server takes only once.
Control: they stay on the host without such a greeting, whether or not the server checks their checksums.
Before the fix: the evidence held them.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static void serve(int client) {
    static unsigned char input[4096];
    int greetings = 0;
    const long size = read(client, input, sizeof input - 1);
    for (unsigned char *it = input, sum; it + 2 < input + size; it += 3 + it[1]) {
        if (*it == '!') return greetings == GREETINGS ? plain_bug(it) : (void)0;
        greetings += *it == 'G';
        for (int at = sum = 0; at < it[1]; at++) sum = sum * 33 + it[2 + at];
        if (!memchr("GP", *it, 2) || (CHECKS && sum != it[2 + it[1]])) return;
    }
}
"""
SECRETS = [b"4111222233334444", b"swordfish-of-ada"]


def request(body):
    checksum = sum(byte * 33**at for at, byte in enumerate(reversed(body)))
    return b"P" + bytes([len(body)]) + body + bytes([checksum % 256])


def keeps_secrets(name, checks, greetings=0):
    detector = FreshDetector(name, SOURCE.replace("CHECKS", str(checks)).replace("GREETINGS", str(greetings)))
    assert not detector.server.serves(b"G\0\0" * greetings + b"".join(map(request, SECRETS)) + b"!" * 40)
    evidence = detector.evidence()
    return not any(it in evidence for it in SECRETS)


@fixed_bug("verdict-530")
def case():
    assert keeps_secrets("lenient", checks=0)
    assert keeps_secrets("strict", checks=1)
    expect(keeps_secrets("greeted", checks=1, greetings=1), "the other requests stay on the host")
