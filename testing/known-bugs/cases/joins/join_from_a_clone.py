"""`cordon join` on a copy of a running host's folder takes over that host's record.

Trigger: the folder is copied, as a machine's image would be, and joins with the same name at another address.
Control: the same command moves the host once the original has stopped.
Before the fix: it succeeds at once, and `cordon status` no longer watches the original.

The original must answer within 1.2 s, so this does not gate CI. `a_host_that_still_answers_is_not_moved` does.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import attempt, summary
from rig.verdict import expect, fixed_bug, say

ELSEWHERE = "127.9.9.9:7500"


@fixed_bug("operator-56", alone=True)
def case():
    fleet = FoundedFleet()
    token = fleet.command("token", "create", "--datacenter", "home", "--uses", 9).strip()
    original, copy = fleet.split()[1][0], fleet.folder / "copy"
    shutil.copytree(original.home, copy, ignore=shutil.ignore_patterns("api.sock*"))
    (copy / "agent.toml").write_text(original.config.read_text().replace(str(original.home), str(copy)))

    def is_moved():
        done = attempt("join", "-", "--dir", copy, "--name", original.name, "--address", ELSEWHERE, input=token)
        say(summary(done))
        has_moved = ELSEWHERE in [host["address"] for host in fleet.query("host", "list")]
        assert has_moved == (done.returncode == 0)
        return has_moved

    expect(not is_moved(), "a copy does not take the place of a running host")
    original.stop()
    assert is_moved()
