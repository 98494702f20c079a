"""If only hosts that have pruned the log survive, an operator with no cache can give no command.

Trigger: only the members are eligible, the other hosts have pruned, and every member loses its `data`.
Control: the committee resumes, and confirms a new bug.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import bug
from rig.verdict import expect, open_bug


@open_bug("core-20", alone=True)
def case():
    fleet = FoundedFleet(flags=["--checkpoint-every", 4, "--history-bytes", 1024])
    entry = fleet.confirm(bug(1))
    members, others = fleet.split()
    for host in others:
        fleet.command("host", "update", host.name, "--eligible", "false")
    for switch in ["on", "off"] * 40:
        fleet.command("observe", "toy", switch)
    wait_for(lambda: all(host.call("/v1/log?from=3")[0] == 410 for host in others))
    each(lambda host: (host.kill(), shutil.rmtree(host.data)), members)
    each(lambda host: host.start(), members)
    fleet.settle()
    fleet.confirm(bug(2))
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)
    expect(fleet.attempt("revoke", entry).returncode == 0, "a signature can be revoked")
