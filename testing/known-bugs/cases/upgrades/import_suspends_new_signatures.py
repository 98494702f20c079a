"""While an import waits for an approval, hosts pass a newly confirmed bug that is not in the export.

Trigger: the export observes bug B on every host, and two builds name it differently. Bug A is confirmed after the
import's first approval.
Control: B is never blocked on either build, and A is blocked once the import has ended.
Before the fix: no host blocks A until then.
"""

import re

from rig.fleet import FoundedFleet
from rig.program import WORK, each
from rig.verdict import expect, fixed_bug
from rig.versions import app, linked_server, overrun, sign

A, B = map(overrun, "AB")


@fixed_bug("tools-54")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "B")])
    lost = FoundedFleet(hosts=7, service=old)
    lost.command("observe", "app", "on", "--entry", sign(lost, B))
    lost.command("audit", "--export", WORK / "export")
    lost.stop()

    fleet = FoundedFleet(hosts=7, service=old)
    fleet.command("upgrade", new)
    fleet.add_bob()
    host, verdicts = fleet.hosts[0], []
    server = linked_server(host, old)
    while (done := fleet.attempt("import", WORK / "export")).returncode:
        fleet.command("approve", *re.search(r"cordon approve ([^`]*)`", done.stderr)[1].split(), by="bob")
        sign(fleet, A)
        verdicts.append(host.verdict(A)["verdict"])
        assert host.verdict(B)["verdict"] != "block"
        assert server.serves(B)
    fleet.settle()
    assert host.verdict(A)["verdict"] == "block"
    assert "would_block" in host.verdict(B)
    assert server.serves(B)
    expect(set(verdicts) == {"block"}, "a new bug is blocked at every step of the import")
