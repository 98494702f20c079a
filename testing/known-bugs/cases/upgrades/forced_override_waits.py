"""A forced override is not saved until a paused agent has failed to answer.

Trigger: `override --force` is given while the agent is paused, and is killed after 5 s at most.
Control: the host blocks the bug before that.
Without the fix: the override is lost.
"""

import signal
import subprocess
from contextlib import suppress

from rig.fleet import FoundedFleet
from rig.program import attempt
from rig.services import bug
from rig.verdict import expect, fixed_bug


@fixed_bug("tools-162")
def case():
    fleet = FoundedFleet(hosts=7)
    host = fleet.split()[1][0]
    entry = fleet.confirm(bug(1))
    assert host.blocks(bug(1))
    host.process.send_signal(signal.SIGSTOP)
    with suppress(subprocess.TimeoutExpired):
        attempt("override", "--config", host.config, "--entry", entry, "--force", timeout=5)
    host.process.send_signal(signal.SIGCONT)
    host.restart()
    expect("would_block" in host.verdict(bug(1)), "the override is saved at once")
