"""`cordon outcome` forgets how far it had read, so a block between two runs settles nothing.

Trigger: the members are down when a command expires. `outcome` then exits with 3, and a signature is logged.
Control: the command is not in the log.
Without the fix: the next run exits with 3 too.
"""

import re
import resource
import threading

from rig.fleet import UNKNOWN, FoundedFleet
from rig.services import bug
from rig.verdict import expect, fixed_bug


def advised(done):
    return re.findall(r"`cordon outcome (\S+)`", done.stderr)


@fixed_bug("tools-17", alone=True)
def case():
    fleet = FoundedFleet()
    members = fleet.split()[0]
    for host in members:
        resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        threading.Timer(10, host.kill).start()
    names = advised(fleet.attempt("observe", "toy", "on"))
    for host in members:
        host.start()
    fleet.settle()
    first = fleet.attempt("outcome", names[0], "--timeout", "2s")
    assert first.returncode == UNKNOWN
    names += advised(first)
    fleet.confirm(bug(1))
    assert "observe" not in fleet.command("log")
    expect(fleet.attempt("outcome", names[-1], "--timeout", "2s").returncode == 1, "it says that the command failed")
