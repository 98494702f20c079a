"""An attack needs one request from another client, on a connection of its own, whatever its value is.

Trigger: the value follows the command's three letters with nothing in between.
Control: it is overwritten if a space follows the command.
Before the fix: the evidence held it.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static void serve(int client) {
    static int count;
    char line[128] = "";
    if (read(client, line, 100) <= 0) return;
    count += !strncmp(line, "PUT", 3);
    if (*line == '!' && count) plain_bug(line);
    write(client, "ok", 2);
}
"""
SECRET = b"4111222233334444"


def keeps_secret(name, command):
    detector = FreshDetector(name, SOURCE)
    assert detector.server.serves(command + SECRET) and not detector.server.serves(b"!" * 40)
    return SECRET not in detector.evidence()


@fixed_bug("verdict-531")
def case():
    assert keeps_secret("apart", b"PUT ")
    expect(keeps_secret("joined", b"PUT"), "the value stays on the host")
