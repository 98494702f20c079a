"""After the end of the log is given up, an import blocks bugs that the lost end had allowed, or only observed.

Trigger: two operators. The lost end revokes and allows bug 1. It allows bug 2, signs it again and observes it.
Control: bug 3 stays blocked, and bug 1 can be signed again, which a second import leaves alone.
Before the fix: bug 1 stays blocked, and bug 2 is blocked until an approval.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.lost_end import back_up, restore, while_stopped
from rig.program import WORK
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import conflicts, follow, sign, with_approvals


@fixed_bug("tools-110", "tools-111")
def case():
    fleet = FoundedFleet(hosts=7)
    host, verdicts = fleet.hosts[0], set()
    first, second, _ = (sign(fleet, bug(number)) for number in (1, 2, 3))
    fleet.command("revoke", second)
    fleet.add_bob()
    fleet.settle()
    while_stopped(fleet, back_up)

    for words in ("revoke", first), ("allow", first), ("allow", second):
        with_approvals(fleet, *words)
    with_approvals(fleet, "observe", "toy", "on", "--entry", sign(fleet, bug(2)))
    fleet.command("audit", "--export", WORK / "export")
    while_stopped(fleet, restore)
    for cache in list(WORK.glob("**/cache")):
        shutil.rmtree(cache, ignore_errors=True)

    attempt = fleet.attempt

    def watched(*words, **options):
        if words[0] == "approve":
            fleet.settle()
            verdicts.add(host.verdict(bug(2))["verdict"])
        return attempt(*words, **options)

    fleet.attempt = watched
    follow(fleet, WORK / "export")
    assert "would_block" in host.verdict(bug(2)) and host.blocks(bug(3))
    expect(not host.blocks(bug(1)), "a signature that was revoked and allowed is lifted")
    expect("block" not in verdicts, "an observed bug is not blocked during the import")
    sign(fleet, bug(1))
    assert conflicts(fleet, WORK / "export")
    assert host.verdict(bug(1))["verdict"] == "block"
