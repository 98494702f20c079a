"""`cordon status` says that a reinstalled host only observes a signature, while that host blocks by it.

Trigger: an entry is observed on one host, which then leaves and joins again under its name, as the guide says.
Control: before that, the host only counts the request, as the status says.
Without the fix: the host blocks the request, and the status has not changed.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import with_approvals


@fixed_bug("tools-137")
def case():
    fleet = FoundedFleet()
    entry, host = fleet.confirm(bug(1)), fleet.split()[1][-1]
    number, gap = int(host.name[1:]), f"toy: entry {entry} is only observed on {host.name}"
    with_approvals(fleet, "observe", "toy", "on", "--entry", entry, "--host", host.name)
    assert gap in fleet.query("status")["gaps"] and "would_block" in host.verdict(bug(1))

    fleet.command("host", "leave", host.name)
    host.stop()
    shutil.rmtree(host.home)
    assert fleet.join(fleet.command("token", "create", "--datacenter", "home"), number).returncode == 0
    host = fleet.start_host(number)
    fleet.settle()
    observes = "would_block" in host.verdict(bug(1))
    expect(observes == (gap in fleet.query("status")["gaps"]), "the status says truly whether the host observes")
