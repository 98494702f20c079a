"""A failed audit replaces the cached log, so the next audit no longer reports that entries were changed.

Trigger: every host is put back to an old disk, and the log then grows 16 blocks beyond the operator's cache.
Control: the audit passes before that, and the first audit afterwards fails.
Before the fix: the second passes.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.host import Host
from rig.program import WORK, each
from rig.verdict import expect, fixed_bug


@fixed_bug("operator-31")
def case():
    fleet = FoundedFleet()
    each(Host.stop, fleet.hosts)
    for host in fleet.hosts:
        shutil.copytree(host.home, WORK / host.name, ignore=shutil.ignore_patterns("*.sock"))

    def grow(switch, blocks, by):
        each(Host.start, fleet.hosts)
        fleet.settle()
        for _ in range(blocks):
            fleet.command("observe", "toy", switch, by=by)
        fleet.settle()

    grow("on", 17, "operator")
    fleet.command("audit")
    fleet.stop()
    for host in fleet.hosts:
        shutil.rmtree(host.home)
        shutil.copytree(WORK / host.name, host.home)
    (fleet.folder / "other.toml").write_text(fleet.config.read_text().replace('"cache"', '"other-cache"'))
    grow("off", 34, "other")
    assert "changed entries" in fleet.attempt("audit").stdout
    expect("changed entries" in fleet.attempt("audit").stdout, "every audit reports the change")
