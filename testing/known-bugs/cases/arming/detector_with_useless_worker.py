"""A detector counts as protection although its only worker can detect nothing.

Trigger: the worker is paused, even before its agent has heard from it, or a shell has started it as another user.
Control: the service is protected at first, and the second worker serves an attack.
Expected failure: the server goes on counting as a detector.
"""

import os
import signal
from pathlib import Path

from rig.names import TOWN, names_fleet
from rig.program import wait_for
from rig.servers import MAIN, Server
from rig.verdict import eventually, expect, fixed_bug

MASTER = r"""
    if (count == 2 && !atoi(words[1])) {
        if (fork()) return pause();
        if (getenv("BY_SHELL") && !setuid(65534)) execl("/bin/sh", "sh", "-c", "exec $0 0 worker", words[0], NULL);
    }
    struct sockaddr_in"""


def detects(host):
    return wait_for(lambda: host.status().get("servers"))[0]["detector"]


@fixed_bug("clients-65", "clients-68")
def case():
    fleet, folder = names_fleet(MAIN.replace("\n    struct sockaddr_in", MASTER))
    masters = [Server(fleet.hosts[it], folder, "always") for it in (0, 2)]
    wait_for(lambda: detects(fleet.hosts[2]))
    os.environ["BY_SHELL"] = "yes"
    assert Server(fleet.hosts[1], folder, "always").serves(TOWN)
    wait_for(lambda: fleet.query("status")["protected"])
    for master in (it.process.pid for it in masters):
        os.kill(int(Path(f"/proc/{master}/task/{master}/children").read_text()), signal.SIGSTOP)
    fleet.hosts[2].restart()
    expect(eventually(lambda: not detects(fleet.hosts[0])), "a server whose worker is paused is no detector")
    expect(eventually(lambda: not detects(fleet.hosts[1])), "nor is one whose worker can report nothing")
    expect(eventually(lambda: not detects(fleet.hosts[2])), "nor is one that was paused before its agent started")
