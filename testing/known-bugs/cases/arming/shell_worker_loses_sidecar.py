"""A worker that a shell has started gets no more signatures once the sidecar and its standby are killed.

Trigger: both get SIGKILL, and a bug is then signed. The worker has neither confined itself nor changed its user.
Control: a worker that the master executes itself starts a new sidecar, and stops the exploit.
Without the fix: the shell's worker serves the exploit.
"""

import os
import signal

from rig.names import TOWN, helpers, names_fleet, signatures
from rig.program import wait_for
from rig.servers import MAIN, Server
from rig.verdict import eventually, expect, fixed_bug

MASTER = r"""
    if (count == 2 && !atoi(words[1])) {
        if (fork()) for (;;) pause();
        if (getenv("BY_SHELL")) execl("/bin/sh", "sh", "-c", "exec $0 0 worker", words[0], NULL);
        execl(words[0], words[0], "0", "worker", NULL);
    }
    struct sockaddr_in"""


@fixed_bug("clients-81")
def case():
    fleet, folder = names_fleet(MAIN.replace("\n    struct sockaddr_in", MASTER))
    control = Server(fleet.hosts[0], folder)
    os.environ["BY_SHELL"] = "yes"
    server = Server(fleet.hosts[1], folder)
    wait_for(lambda: len(helpers()) == 4 and all(map(signatures, fleet.hosts[:2])))
    processes = helpers()
    for number in signal.SIGSTOP, signal.SIGKILL:
        for process in processes:
            os.kill(process, number)
    fleet.confirm(TOWN)
    wait_for(lambda: not control.serves(TOWN))
    expect(eventually(lambda: not server.serves(TOWN)), "the shell's worker stops the exploit")
