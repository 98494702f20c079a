"""A command that times out is reported as failed, although it may still take effect.

Trigger: the members' disks stop accepting writes, so they attest the log but cannot vote. A command then expires.
Control: a command that is saved exits with 0, and one that is refused with 1.
Before the fix: it exits with 1 too, and nothing tells the operator when its outcome is certain.
"""

import re
import resource

from rig.fleet import FoundedFleet
from rig.program import summary
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-9")
def case():
    fleet = FoundedFleet()
    fleet.command("observe", "toy", "off")
    assert fleet.attempt("observe", "no-such-service", "on").returncode == 1
    members = fleet.split()[0]
    for host in members:
        resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    say(summary(done := fleet.attempt("observe", "toy", "on")))
    named = re.search(r"`cordon outcome (\S+)`", done.stderr)
    expect(done.returncode == 3 and named, "an outcome that is unknown has a status of its own")
    if not named:
        return
    expect(fleet.attempt("outcome", named[1], "--timeout", "0s").returncode == 3, "it is unknown until a block follows")

    for host in members:
        host.kill()
        host.start()
    fleet.settle()
    # The same command gets the same id, unless it has taken effect already.
    fleet.command("observe", "toy", "on")
    expect(fleet.attempt("outcome", named[1]).returncode == 0, "`cordon outcome` finds a command that took effect")
    rival = named[1].split("-")[0] + "-" + "0" * 16
    expect(fleet.attempt("outcome", rival).returncode == 1, "and says so if another has taken its place")
