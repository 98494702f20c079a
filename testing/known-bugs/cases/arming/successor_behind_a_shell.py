"""A server that starts its successor with `system` and then ends is never linked again.

Trigger: the server runs `server &`, and ends once the successor listens. A bug is then signed, or revoked.
Control: a successor that is started with `fork` and `exec` follows both.
Without the fix: the successor serves the new exploit, and goes on blocking the revoked request.
"""

import re

from rig.names import TOWN, names_fleet, signatures
from rig.program import wait_for
from rig.servers import MAIN
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import linked_server, sign

HANDLE = "LLVMFuzzerTestOneInput(request, length);"
HAND_OVER = r"""
char line[4096];
snprintf(line, sizeof line, "%s 0 &", words[0]);
if (*request == 's') system(line);
if (*request == 'f' && !fork()) execv(words[0], words);
"""


def hand_over(server, way):
    assert server.serves(way)
    server.port = int(wait_for(lambda: re.findall(r"listening on (\d+)\n", server.process.said())[1:])[0])
    server.process.terminate()
    server.process.wait()
    return server


def successors(fleet, folder):
    server = hand_over(linked_server(fleet.hosts[0], folder), b"system")
    control = hand_over(linked_server(fleet.hosts[1], folder), b"fork")
    wait_for(lambda: all(it["pid"] != server.process.pid for it in fleet.hosts[0].status().get("servers", [])))
    return server, control


@fixed_bug("clients-80")
def case():
    fleet, folder = names_fleet(MAIN.replace(HANDLE, HAND_OVER + HANDLE))
    server, control = successors(fleet, folder)
    entry = sign(fleet, TOWN)
    wait_for(lambda: not control.serves(TOWN))
    expect(eventually(lambda: not server.serves(TOWN)), "the successor stops a new exploit")
    expect(eventually(lambda: signatures(fleet.hosts[0])), "its host's status shows it")

    server, control = successors(fleet, folder)
    assert not server.serves(TOWN)
    fleet.command("revoke", entry)
    wait_for(lambda: control.serves(TOWN))
    expect(eventually(lambda: server.serves(TOWN)), "a later successor serves the revoked request")
