"""`cordon outcome` cannot see that a command was settled, if the members were down when it expired.

Trigger: the members cannot write a command, and are killed before it expires. They restart, and log a signature.
Control: the command is not in the log.
Expected failure: `cordon outcome` still exits with 3.
"""

import re
import resource
import threading

from rig.fleet import FoundedFleet
from rig.services import bug
from rig.verdict import expect, open_bug


@open_bug("tools-17", alone=True)
def case():
    fleet = FoundedFleet()
    members = fleet.split()[0]
    for host in members:
        resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        threading.Timer(10, host.kill).start()
    name = re.search(r"`cordon outcome (\S+)`", fleet.attempt("observe", "toy", "on").stderr)[1]
    for host in members:
        host.start()
    fleet.settle()
    fleet.confirm(bug(1))
    assert "observe" not in fleet.command("log")
    expect(fleet.attempt("outcome", name, "--timeout", "2s").returncode == 1, "it says that the command has failed")
