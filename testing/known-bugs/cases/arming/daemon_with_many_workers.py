"""The status gives a worker's id for a daemon that forks 64 workers or more.

Trigger: the server leaves its first process behind, and its master forks 96 workers.
Control: the status has left that first process.
Before the fix: the workers had pushed the master out of the list of the server's processes.
"""

import re

from rig.names import names_fleet
from rig.program import wait_for
from rig.servers import MAIN, Server
from rig.verdict import expect, fixed_bug

# The first process ends only once the master has closed the pipe, after its last fork.
DAEMON = r"""
    int ends[2];
    if (!atoi(words[1]) && !pipe(ends)) {
        if (fork()) return close(ends[1]), read(ends[0], ends, 1);
        for (int worker = 0; worker < 96; worker++)
            if (!fork()) return close(ends[1]), pause();
        dprintf(1, "master %d\n", getpid());
        close(ends[1]);
    }
    for (;;) {"""


@fixed_bug("clients-35")
def case():
    fleet, folder = names_fleet(MAIN.replace("    for (;;) {", DAEMON))
    server = Server(host := fleet.hosts[0], folder)
    server.process.wait()
    shown = wait_for(lambda: [it["pid"] for it in host.status()["servers"] if it["pid"] != server.process.pid])
    expect(shown == [int(re.search(r"master (\d+)", server.process.said())[1])], "the status has the master's id")
