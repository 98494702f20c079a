"""A background job that binds a socket is taken for a server once its own server has ended.

Trigger: the job binds a datagram socket to port 0, as a client may, and outlives its server. It serves nobody.
Control: a job that binds nothing leaves no server behind.
Without the fix: the host shows the job as a server.
"""

import re

from rig.names import names_fleet
from rig.program import wait_for
from rig.servers import MAIN, Server
from rig.verdict import expect, never, fixed_bug

HANDLE = "LLVMFuzzerTestOneInput(request, length);"
START = r"""
char command[999];
if (*request == 'j') sprintf(command, "%s job %c &", words[0], request[1]), system(command);
"""
JOB = r"""
    if (count == 3) {
        struct sockaddr_in source = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
        int own = socket(AF_INET, SOCK_DGRAM, 0);
        if (*words[2] == '1' && bind(own, (void *)&source, sizeof source)) return 1;
        for (dprintf(1, "job %d\n", getpid());; usleep(10000)) recv(own, &count, 1, MSG_DONTWAIT);
    }
    struct sockaddr_in"""


def leave_job(host, folder, request):
    """Starts a job, ends its server, and returns a function that says whether the job is shown as a server."""

    def shown():
        return [it["pid"] for it in host.status().get("servers", [])]

    server = Server(host, folder)
    wait_for(shown)
    assert server.serves(request)
    job = int(wait_for(lambda: re.search(r"job (\d+)\n", server.process.said()))[1])
    server.process.kill()
    server.process.wait()
    wait_for(lambda: server.process.pid not in shown())
    return lambda: job in shown()


@fixed_bug("undo-103")
def case():
    main = MAIN.replace("\n    struct sockaddr_in", JOB).replace(HANDLE, START + HANDLE)
    fleet, folder = names_fleet("#include <stdio.h>\n" + main)
    is_control_shown = leave_job(fleet.hosts[0], folder, b"j0")
    is_hidden = never(leave_job(fleet.hosts[1], folder, b"j1"))
    assert not is_control_shown()
    expect(is_hidden, "the job is not shown as a server")
