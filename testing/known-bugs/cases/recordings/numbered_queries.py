"""A server numbers its queries to a database, and 22 clients log in before each attack.

Trigger: the bug comes after a check of the reply's number.
Control: the evidence of a bug before that check shows its attack, and no password.
Before the fix: the evidence holds other clients' passwords.
It runs alone because the minimiser stops at a deadline in real time.
"""

import socket

from rig.program import background, wait_for
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static void serve(int client) {
    static int serial;
    static FILE *database;
    char line[128] = "", reply[128] = "";
    if (read(client, line, 100) <= 0) return;
    if (!database) {
        int link = socket(AF_INET, SOCK_STREAM, 0);
        struct sockaddr_in address = {AF_INET, htons(7900), {htonl(INADDR_LOOPBACK)}};
        if (connect(link, (void *)&address, sizeof address)) return (void)close(link);
        database = fdopen(link, "r");
    }
    dprintf(fileno(database), "%04d %s\n", ++serial, line);
    if (!fgets(reply, sizeof reply, database)) return;
    if (*line == 'P' && !strncmp(reply + 5, "PLAIN", 5)) plain_bug(reply);
    if (*line == 'x' && reply[5] == 'x' && atoi(reply) == serial) second_bug(reply);
    write(client, "ok", 2);
}
"""


def database(listener):
    with listener.accept()[0] as link:
        for query in link.makefile("rb"):
            link.sendall(query)


def evidence_of(name, attack, listener):
    detector = FreshDetector(name, SOURCE)
    background(database, listener)
    assert all(detector.server.serves(b"login password-of-%d" % n) for n in range(22))
    assert not detector.server.serves(attack)
    wait_for(lambda: detector.signatures() == 1)
    evidence = detector.evidence()
    assert attack[:5] in evidence
    return evidence


@fixed_bug("verdict-90", alone=True)
def case():
    listener = socket.create_server(("127.0.0.1", 7900))
    assert b"password-of-" not in evidence_of("plain", b"PLAIN" * 8, listener)
    expect(b"password-of-" not in evidence_of("numbered", b"x" * 40, listener), "the evidence holds no password")
