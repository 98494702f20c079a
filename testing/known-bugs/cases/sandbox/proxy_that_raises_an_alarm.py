"""A proxy dials its back end before it reads a client. If that fails, it runs an alarm program and hangs up.

Trigger: the build's own probe has no back end.
Control: without the alarm, the proxy is built.
Before the fix: the build was refused, although a recording has the back end and its attacks can be signed.
"""

import socket

from rig.program import attempt, cordon
from rig.recordings import BUGS, LOOP, Detector
from rig.servers import command_server
from rig.verdict import expect, fixed_bug

SERVE = r"""
static void serve(int client) {
    char line[128] = "";
    struct sockaddr_in address = {AF_INET, htons(7900), {htonl(INADDR_LOOPBACK)}};
    int back_end = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(back_end, (void *)&address, sizeof address)) {
        if (ALARM && !fork()) execl("/bin/true", "alarm", NULL), _exit(1);
    } else if (read(client, line, 100) > 0) {
        second_bug(line);
    }
    close(back_end);
}
"""


class Proxy(Detector):
    def __init__(self, folder):
        self.start(folder)


def is_signed(folder):
    with socket.create_server(("127.0.0.1", 7900)):
        proxy = Proxy(folder)
        return not proxy.server.serves(b"x" * 40) and proxy.signs(1)


@fixed_bug("verdict-304")
def case():
    folder = command_server("proxy", "", BUGS + SERVE + LOOP, ["-DALARM=0"])
    cordon("cc", "-O2", "-w", "-DALARM=1", "-o", "server", "server.c", cwd=folder)
    is_built = attempt("service", "build", folder).returncode == 0
    expect(is_built and is_signed(folder), "the proxy is built, and its attack is signed")
