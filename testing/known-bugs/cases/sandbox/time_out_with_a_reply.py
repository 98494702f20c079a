"""A server reads to the end of the stream. It tells a client that is silent for a second that it is late.

Trigger: a raw exploit, of a bug that comes after the end of the stream.
Control: a harmless request is clean.
Before the fix: the exploit was clean too.
"""

from rig.recordings import BUGS, LOOP
from rig.servers import command_server
from rig.services import replay
from rig.verdict import expect, fixed_bug

SERVE = r"""
static void serve(int client) {
    char text[128] = "";
    long used = 0, got;
    setsockopt(client, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1}, sizeof(struct timeval));
    while ((got = read(client, text + used, 100 - used)) > 0) used += got;
    got ? (void)send(client, "late", 4, MSG_NOSIGNAL) : second_bug(text);
}
"""


@fixed_bug("verdict-302")
def case():
    folder = command_server("impatient", "", BUGS + SERVE + LOOP)
    assert replay(folder, b"hello")["verdict"] == "clean"
    expect(replay(folder, b"x" * 40)["verdict"] == "fault", "the exploit trips the bug")
