"""A server lets a known token in at once, and any other if the machine has some account.

Trigger: an attack comes with a client's token, and the account is one that the sandbox lacks.
Control: the token stays on the host if the account is root's.
Expected failure: the evidence holds the token.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, open_bug

SOURCE = r"""
#include <pwd.h>
static void serve(int client) {
    char line[128] = "";
    unsigned hash = 0;
    if (read(client, line, 100) <= 0) return;
    for (char *at = line; *at > ' '; at++) hash = hash * 33 + *at;
    if ((hash == KNOWN || getpwnam("ACCOUNT")) && strchr(line, '!')) plain_bug(line);
}
"""
TOKEN = b"Zq8xK3vPw9Lm2TcR"
KNOWN = sum(byte * 33**at for at, byte in enumerate(reversed(TOKEN))) % 2**32


def keeps_token(account):
    detector = FreshDetector(account, SOURCE.replace("KNOWN", f"{KNOWN}u").replace("ACCOUNT", account))
    assert not detector.server.serves(TOKEN + b" " + b"!" * 40)
    return not detector.signs(1) or TOKEN not in detector.evidence()


@open_bug("verdict-540")
def case():
    assert keeps_token("root")
    expect(keeps_token("daemon"), "the token stays on the host")
