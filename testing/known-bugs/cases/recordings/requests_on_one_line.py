"""A server takes several requests on one line.

Trigger: a login shares its line with the attack.
Control: the attack is signed, and its evidence has the attack.
Before the fix: the evidence also has the password.
"""

from rig.program import wait_for
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static void serve(int client) {
    char line[1024] = "";
    if (read(client, line, 1000) <= 0) return;
    for (char *request = strtok(line, ";"); request; request = strtok(0, ";"))
        if (*request == '!') plain_bug(request);
    write(client, "ok", 2);
}
"""


@fixed_bug("verdict-207")
def case():
    detector = FreshDetector("app", SOURCE)
    detector.server.serves(b"LOGIN ada hunter2secret;" + b"!" * 40 + b";")
    wait_for(detector.signatures)
    evidence = detector.evidence()
    assert b"!" * 40 in evidence
    expect(b"hunter2secret" not in evidence, "the password stays on the host")
