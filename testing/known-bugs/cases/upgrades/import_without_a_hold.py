"""An import blocks a bug that the export only observes, if the fleet has an `observe --new` of its own.

Trigger: the export observes bug 1 everywhere. The new fleet has two operators, and tries new signatures on one host.
Control: in a fleet without that `observe --new`, the bug is never blocked.
Before the fix: that host blocks the bug until the second operator has approved.
"""

import re

from rig.fleet import FoundedFleet
from rig.program import WORK, summary
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import sign


def blocks_during_import(service, *first):
    fleet = FoundedFleet(hosts=7, service=service)
    canary, verdicts = next(host for host in fleet.hosts if host.name == "h0"), []
    if first:
        fleet.command(*first)
    fleet.add_bob()
    while (done := fleet.attempt("import", WORK / "export")).returncode:
        fleet.settle()
        verdicts.append(canary.verdict(bug(1))["verdict"])
        draft = re.search(r"cordon approve ([^`]*)`", done.stderr)
        assert draft, summary(done)
        fleet.command("approve", *draft[1].split(), by="bob")
    fleet.settle()
    assert "would_block" in canary.verdict(bug(1))
    fleet.stop()
    return "block" in verdicts


@fixed_bug("tools-135")
def case():
    old = FoundedFleet(hosts=7)
    old.command("observe", "toy", "on", "--entry", sign(old, bug(1)))
    old.command("audit", "--export", WORK / "export")
    old.stop()
    assert not blocks_during_import(old.service)
    blocks = blocks_during_import(old.service, "observe", "toy", "on", "--new", "--except", "--host", "h0")
    expect(not blocks, "a bug that is observed before and after the import is not blocked during it")
