"""A server that restarts by executing its start script leaves a sidecar behind each time, which counts as a server.

Trigger: the script calls `cordon run`, with `--detect never` where the first start had `always`. It is run three times.
Control: the server is at first shown once, as a detector, and in the end serves an attack.
Before the fix: the host showed four servers, of which one was a detector.
"""

import os
import re

from rig.names import TOWN, names_fleet
from rig.program import CORDON, wait_for
from rig.servers import MAIN, Server
from rig.verdict import eventually, expect, fixed_bug

HANDLE = "LLVMFuzzerTestOneInput(request, length);"
RESTART = r"""
if (*request == 'r' && !close(client) && !close(listener)) execl("/bin/sh", "sh", "-c", getenv("START"), NULL);
"""


def restart(server, times):
    assert not server.serves(b"restart")
    server.port = int(wait_for(lambda: re.findall(r"listening on (\d+)\n", server.process.said())[times:])[0])


@fixed_bug("clients-82")
def case():
    fleet, folder = names_fleet(MAIN.replace(HANDLE, RESTART + HANDLE))
    host = fleet.hosts[0]

    def detectors():
        return [it["detector"] for it in host.status().get("servers", [])]

    os.environ["START"] = f"exec {CORDON} run names --api {host.api} --detect never -- {folder}/server 0"
    server = Server(host, folder, "always")
    wait_for(lambda: detectors() == [True])
    for times in 1, 2, 3:
        restart(server, times)
    assert server.serves(TOWN)
    expect(eventually(lambda: len(detectors()) == 1), "the host shows one server")
    expect(eventually(lambda: not any(detectors())), "it shows no detector")
