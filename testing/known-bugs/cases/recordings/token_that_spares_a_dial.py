"""A server lets a known token in at once, and asks a helper about any other. The helper lets everyone in as a guest.

Trigger: an attack comes with a client's token. The sandbox has no answer for the helper, or lacks the file of guests.
Control: an attack is signed if it needs only words that the build has, although the server dials for any other word.
Before the fix: the evidence held the token.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <sys/un.h>
static struct sockaddr_un helper = {AF_UNIX, "\0helper"};
static int asks_helper(void) {
    const int line = socket(AF_UNIX, SOCK_STREAM, 0);
    char answer;
    return !connect(line, (void *)&helper, sizeof helper) && read(line, &answer, 1) == 1;
}
static void serve(int client) {
    char line[128] = "";
    unsigned hash = 0;
    if (read(client, line, 100) <= 0) return;
    for (char *at = line; *at > ' '; at++) hash = hash * 33 + *at;
    if ((KNOWS || ADMITS) && strchr(line, '!')) plain_bug(line);
}
"""
TOKEN, PIN = b"Zq8xK3vPw9Lm2TcR", b"481103"
DIALS, LOOKS = "asks_helper()", '!access("/srv/guests", R_OK)'


def evidence(name, knows, admits, word):
    detector = FreshDetector(name, SOURCE.replace("KNOWS", knows).replace("ADMITS", admits))
    assert not detector.server.serves(word + b" " + b"!" * 40)
    return detector.evidence() if detector.signs(1) else b""


@fixed_bug("verdict-540")
def case():
    header = b"Authorization"
    assert header in evidence("proxy", '!memcmp(line, "Authorization", 13)', DIALS, header)
    ways = {
        "dials": (TOKEN, "0", DIALS),
        "looks": (TOKEN, "0", LOOKS),
        "looks-again": (TOKEN, LOOKS, LOOKS),
        "takes-a-pin": (PIN, "0", DIALS),
    }
    for name, (word, first, admits) in ways.items():
        known = sum(byte * 33**at for at, byte in enumerate(reversed(word))) % 2**32
        expect(word not in evidence(name, f"({first}, hash == {known}u)", admits, word), f"no leak if it {name}")
