"""An upgrade needs `--force` although the detector is up, if the active build takes no request as long as the capture.

Trigger: an exploit of 300 KB is trimmed. One upgrade lowers `max_request_bytes` to 64 KiB. The next raises it again, and its
build has the bug only for requests of over 100 KB.
Control: the exploit is blocked throughout.
Before the fix: the second upgrade says that the whole exploit could not be fetched, and fails.
"""

from rig.fleet import FoundedFleet
from rig.program import summary
from rig.services import MOVED, bug, changed_toy
from rig.verdict import expect, fixed_bug, say

ATTACK = bug(1).ljust(300_000, b".")


@fixed_bug("outside-26")
def case():
    changes = [0], [1, ("    sink = 1;", "    if (size < 100000) return 0;"), MOVED]
    old, new = (changed_toy(*it, max_request_bytes=1 << 20) for it in changes)
    fleet = FoundedFleet(service=old)
    host = fleet.split()[1][-1]
    fleet.confirm(ATTACK)
    fleet.command("upgrade", changed_toy(2, max_request_bytes=64 << 10))
    fleet.settle()
    assert host.blocks(ATTACK)
    say(summary(upgrade := fleet.attempt("upgrade", new)))
    fleet.settle()
    assert host.blocks(ATTACK)
    expect(upgrade.returncode == 0, "the upgrade needs no `--force`")
