"""An attack first fills a table, with hundreds of requests that are unlike its last.

Trigger: 257 requests each add a key, and one more lists them.
Control: the same server's plain bug is signed.
Before the fix: the minimiser runs out of time, and the attack gets no signature.
It runs alone because the minimiser stops at a deadline in real time.
"""

from rig.recordings import Detector
from rig.verdict import expect, fixed_bug

SERVE = r"""
    static char keys[1024][32];
    static int count;
    do {
        int at = 0;
        while (at < count && strcmp(keys[at], line + 4)) at++;
        if (!strncmp(line, "SET ", 4) && at == count) strcpy(keys[count++], line + 4);
        if (!strncmp(line, "LIST", 4) && count > 256) second_bug(line);
        write(client, "ok", 2);
    } while (read(client, memset(line, 0, 128), 30) > 0);
"""


@fixed_bug("verdict-92", alone=True)
def case():
    detector = Detector(SERVE)
    with detector.connect() as client:
        for nth in range(257):
            client.sendall(b"SET key%d value%d" % (nth, nth))
            assert client.recv(2) == b"ok"
        client.sendall(b"LIST all of the keys")
        expect(detector.signs_second_bug(), "the attack is signed")
