"""A member that cannot replay must lose its seat even when the term has no substitute left, as a dead one does.

Trigger: members restart in turn under a limit of descriptors that is too low for a sandbox, in one term.
Control: the first few lose their seats, and so does the last once it is dead.
Before the fix: the last keeps its seat while it runs, so that one more such member would pause the committee.
"""

from rig.fleet import Fleet, FoundedFleet, founding_token
from rig.program import each, spawn, wait_for, within
from rig.services import toy
from rig.verdict import expect, fixed_bug

HOSTS = 8
REPLACEMENTS_MAX = 5  # Each of a term's two draws has two substitutes, and the second draw is one too.


class ImpatientFleet(FoundedFleet):
    """A failed member is replaced after 2 s."""

    def __init__(self):
        Fleet.__init__(self)
        self.service = toy()
        words = ["--operator", "alice", "--dir", self.folder, "--listen", f"{self.ip}:7399", "--committee", 4]
        words += ["--round-trip", "20ms", "--replace-after", "2s", "--datacenter", f"home={HOSTS}"]
        token = founding_token(spawn("init", *words, "--service", self.service), self.folder)
        assert all(done.returncode == 0 for done in each(lambda it: self.join(token, it), range(HOSTS), HOSTS))
        for number in range(HOSTS):
            self.start_host(number)
        self.settle()

    def break_a_member(self):
        member = self.split()[0][0]
        member.stop()
        member.start(prefix=["prlimit", "--nofile=1024"])
        wait_for(member.is_ready)
        return member

    def unseats(self, member):
        return within(12, lambda: member not in self.split()[0])


@fixed_bug("core-280", alone=True)
def case():
    fleet = ImpatientFleet()
    replaced, has_gone = 0, True
    while has_gone and replaced <= REPLACEMENTS_MAX:
        member = fleet.break_a_member()
        if has_gone := fleet.unseats(member):
            replaced += 1
            member.restart()
    assert replaced >= 3, "the first members lose their seats"
    expect(has_gone, "every member that cannot replay loses its seat")
    member.kill()
    wait_for(lambda: member not in fleet.split()[0])
