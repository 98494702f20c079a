"""A member that is told to leave is still sent new exploits, though the others have a quorum without it.

Trigger: no host can take the member's seat, and the operator runs a plain `cordon host leave`.
Control: the member holds an exploit that was detected before the command.
Before the fix: it stays a member, and holds one that was detected afterwards too.
"""

from rig.fleet import FoundedFleet
from rig.program import summary, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-19", gates=True)
def case():
    fleet = FoundedFleet()
    (leaver, *stayers), others = fleet.split()
    before, after = (bug(number) + b"a customer's secret %d." % number for number in (1, 2))

    def holds(exploit):
        return exploit in (leaver.data / "store").read_bytes()

    for host in others:
        fleet.command("host", "update", host.name, "--eligible", "false")
    # Every quorum includes the leaver while another member is down.
    stayers[0].kill()
    fleet.confirm(before)
    wait_for(lambda: holds(before))
    stayers[0].start()
    fleet.command("status", "--wait")

    say(summary(done := fleet.attempt("host", "leave", leaver.name)))
    assert done.returncode == 1, "the empty seat is reported"
    assert others[0].detect(after)[0] == 202
    wait_for(lambda: all(host.check(after).get("entry") for host in stayers))
    leaver.stop()
    has_left = leaver.id not in [host["id"] for host in fleet.query("host", "list")]
    expect(has_left and not holds(after), "a member that can be spared is shut out at once")
