"""Evidence is lost if every disk is emptied in two waves, with a successful `cordon status --wait` before each.

Trigger: the first wave is three ordinary hosts, and the second is the members and the fourth.
Control: the audit passes before the first wave.
Before the fix: the wait ignored hosts with no seat, and some signatures had no replica among them.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.host import Host
from rig.program import each, wait_for
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug, say

BUGS = 80


def empty(fleet, hosts):
    wait_for(lambda: fleet.attempt("status", "--wait", BUGS).returncode == 0)
    each(lambda host: (host.kill(), shutil.rmtree(host.data)), hosts)
    each(Host.start, hosts)


@fixed_bug("core-360", "core-361")
def case():
    fleet = FoundedFleet(service=toy(bugs=BUGS))
    members, others = fleet.split()
    each(lambda n: wait_for(lambda: others[n % 4].detect(bug(n))[0] in (200, 202)), range(BUGS))
    wait_for(lambda: sum(it["kind"] == "signature" for it in members[0].log()) == BUGS)
    fleet.command("audit")
    empty(fleet, others[:3])
    empty(fleet, [*members, others[3]])
    fleet.settle()
    audit = fleet.attempt("audit", timeout=300)
    say(audit.stdout[-300:], audit.stderr[-300:])
    expect(audit.returncode == 0, "the audit finds the evidence of every entry")
