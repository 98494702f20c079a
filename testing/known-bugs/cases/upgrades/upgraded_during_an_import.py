"""An import misses a build that is enrolled just after it has read the log.

Trigger: the export comes through a pipe, as from a program that decrypts it. An upgrade renames its bugs meanwhile.
Control: the same import protects the new build if the upgrade comes first.
Before the fix: both commands exited with 0. The new build's server served the exploit, and the revoked bug was signed.
"""

import os

from rig.fleet import FoundedFleet
from rig.program import PATIENCE, WORK, each, spawn, wait_for
from rig.verdict import expect, fixed_bug
from rig.versions import app, linked_server, overrun, sign

A, B = map(overrun, "AB")


@fixed_bug("tools-427")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "AB")])
    lost = FoundedFleet(hosts=7, service=old)
    sign(lost, A)
    lost.command("revoke", sign(lost, B))
    lost.command("audit", "--export", "export")
    lost.stop()
    os.mkfifo("pipe")

    def after_both(is_upgraded_meanwhile):
        fleet = FoundedFleet(hosts=7, service=old)
        if not is_upgraded_meanwhile:
            fleet.command("upgrade", new)
        importer = spawn("import", "pipe", "--config", fleet.config)
        with open("pipe", "wb") as pipe:
            if is_upgraded_meanwhile:
                fleet.command("upgrade", new)
            pipe.write((WORK / "export").read_bytes())
        assert importer.wait(PATIENCE) == 0, importer.said()
        fleet.settle()
        host = fleet.split()[1][0]
        server = linked_server(host, new)
        wait_for(lambda: host.status()["servers"][0]["signatures"])
        is_armed = not server.serves(A)
        return is_armed, wait_for(lambda: (reply := host.detect(B))[0] != 429 and reply)[1].get("status") == "revoked"

    assert all(after_both(False))
    is_armed, is_revoked = after_both(True)
    expect(is_armed, "the new build has the export's signature")
    expect(is_revoked, "the new build has the export's revocation")
