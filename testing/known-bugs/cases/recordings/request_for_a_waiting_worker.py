"""One process reads each request, and hands it over a socket pair to a worker, which has the bug.

Trigger: the worker was forked before the client came.
Control: the attack is signed if the worker is forked for that client.
Expected failure: the worker's transcript is empty, so the host logs `unreproduced`.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, open_bug

SOURCE = r"""
static int ends[2];
static void start_worker(void) {
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    if (fork()) return;
    for (char line[128]; read(ends[1], memset(line, 0, sizeof line), 100) > 0; write(ends[1], "ok", 2)) plain_bug(line);
    _exit(0);
}
static void serve(int client) {
    char line[128];
    if (!IS_EARLY) start_worker();
    long length = read(client, line, 100);
    if (length > 0) write(*ends, line, length), write(client, line, read(*ends, line, 2));
}
__attribute__((constructor)) static void start(void) { if (IS_EARLY) start_worker(); }
"""


def is_signed(name, is_early):
    detector = FreshDetector(name, SOURCE.replace("IS_EARLY", str(int(is_early))))
    detector.server.serves(b"!" * 40)
    return detector.signs(1)


@open_bug("clients-380")
def case():
    assert is_signed("late", is_early=False)
    expect(is_signed("early", is_early=True), "the attack is signed")
