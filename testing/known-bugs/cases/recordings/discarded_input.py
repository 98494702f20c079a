"""A server skips a request's header, and the rest is an attack.

Trigger: it skips the header by `recv` with MSG_TRUNC and no buffer.
Control: the attack is signed if it reads the header.
Expected failure: the recording lacks the header, so the host logs `unreproduced`.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, open_bug

SOURCE = r"""
static void serve(int client) {
    char line[128] = "", header[4];
    if (recv(client, SKIPS ? 0 : header, 4, SKIPS ? MSG_TRUNC : 0) != 4) return;
    if (read(client, line, 100) > 0 && *line == '!') plain_bug(line);
}
"""


def is_signed(name, skips):
    detector = FreshDetector(name, SOURCE.replace("SKIPS", str(int(skips))))
    assert not detector.server.serves(b"head!" + b"x" * 40)
    return detector.signs(1)


@open_bug("clients-382")
def case():
    assert is_signed("reads", skips=False)
    expect(is_signed("skips", skips=True), "the attack is signed")
