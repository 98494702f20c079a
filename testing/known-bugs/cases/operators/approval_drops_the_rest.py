"""With two operators, only the first step of `host leave A B` or of a wider `observe on --new` is given, in silence.

Trigger: each command writes one draft, and the other operator approves it.
Control: with one operator, both commands do all that they were asked.
Without the fix: `approve` succeeds, nobody is told to run anything again, and the rest never happens.
"""

import re

from rig.fleet import FoundedFleet
from rig.services import bug
from rig.verdict import expect, fixed_bug
from rig.versions import sign, with_approvals


@fixed_bug("tools-136")
def case():
    fleet = FoundedFleet(hosts=11)
    names = [host.name for host in fleet.split()[1]][-4:]

    def observe_one_signature(number):
        fleet.command("observe", "toy", "off", "--new")
        with_approvals(fleet, "observe", "toy", "on", "--new", "--host", "h0")
        sign(fleet, bug(number))

    def all_observe():
        return "toy: new signatures are only observed on every host" in fleet.query("status")["gaps"]

    def remaining(wanted):
        return {host["name"] for host in fleet.query("host", "list")} & set(wanted)

    def says_there_is_more(*words):
        drafted = fleet.attempt(*words).stderr
        approved = fleet.attempt("approve", re.search(r"cordon approve ([^`]*)`", drafted)[1], by="bob")
        return approved.returncode != 0 or "again" in drafted + approved.stderr

    observe_one_signature(1)
    fleet.command("observe", "toy", "on", "--new")
    assert all_observe()
    observe_one_signature(2)
    fleet.command("host", "leave", "--now", *names[:2])
    assert not remaining(names[:2])

    fleet.add_operator("bob")
    fleet.command("operator", "threshold", 2)
    expect(says_there_is_more("observe", "toy", "on", "--new") or all_observe(), "every host observes new signatures")
    is_told = says_there_is_more("host", "leave", "--now", *names[2:])
    assert not remaining(names[2:3])
    expect(is_told or not remaining(names), "the second host is shut out")
