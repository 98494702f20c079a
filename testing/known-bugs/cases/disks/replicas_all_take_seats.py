"""Evidence is lost with the members' disks, once the committee that ordered it has left the fleet.

Trigger: four new hosts join, the four members leave, and the new members all lose their disks.
Control: `cordon status --wait` and the audit succeed just before that.
Before the fix: the audit finds no evidence, since every replica had become a member.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.host import Host
from rig.program import each, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, say


@fixed_bug("core-400")
def case():
    fleet = FoundedFleet()
    for number in range(3):
        fleet.confirm(bug(number))
    token = fleet.command("token", "create", "--datacenter", "home", "--uses", 4)
    for number, member in enumerate(fleet.split()[0], 8):
        assert fleet.join(token, number).returncode == 0
        fleet.start_host(number)
        fleet.command("host", "leave", member.name)
        member.kill()
    wait_for(lambda: fleet.attempt("status", "--wait").returncode == 0)
    fleet.command("audit")

    members = fleet.split()[0]
    each(lambda host: (host.kill(), shutil.rmtree(host.data)), members)
    each(Host.start, members)
    fleet.settle()
    audit = fleet.attempt("audit", timeout=300)
    say(audit.stdout[-300:], audit.stderr[-300:])
    assert audit.returncode == 0 or "found no evidence" in audit.stdout
    expect(audit.returncode == 0, "the audit finds the evidence of every entry")
