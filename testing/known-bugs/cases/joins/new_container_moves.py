"""A new container cannot move its host.

Trigger: it has another port and, as with Docker, another host name.
Control: the first container joins.
Before the fix: the move is refused, because the name has changed.
"""

import subprocess

from rig.fleet import FoundedFleet
from rig.program import CORDON, ROOT, WORK
from rig.verdict import expect, fixed_bug


@fixed_bug("clients-25")
def case():
    fleet = FoundedFleet(hosts=7)
    (WORK / "home").mkdir()
    (WORK / "token").write_text(fleet.command("token", "create", "--datacenter", "home", "--uses", 2))
    script = (ROOT / "packaging/container/cordon-container").read_text()
    script = script.replace("/var/lib/cordon", f"{WORK}/home").replace("/etc/cordon-join", str(WORK))
    script = script.replace("cordon join", f"{CORDON} join").replace("ulimit", "exit; ulimit")

    def is_at(port):
        variables = {"HOSTNAME": f"container{port}", "CORDON_IP": fleet.ip, "CORDON_PORT": str(port)}
        subprocess.run(["/bin/bash", "-c", script, "cordon-container", "agent"], env=variables, check=True)
        return f"{fleet.ip}:{port}" in fleet.command("host", "list")

    assert is_at(7500)
    expect(is_at(7501), "the host moves")
