"""An agent that may not copy its code cache into memory maps the files, and dies if a page of one cannot be read.

Trigger: its limit on the size of files is below the size of its roster, and the cache's copies are then cut short.
That stands in for a read error, as in `unreadable_code_cache.py`.
Control: it becomes ready under that limit. A host without the limit survives the same loss.
Before the fix: it dies of SIGBUS.
"""

import os
import signal
import subprocess

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, never


@fixed_bug("agent-4")
def case():
    fleet = FoundedFleet()
    unlimited, limited, *_ = fleet.split()[1]
    limited.stop()
    limited.start(["prlimit", "--fsize=1000"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_for(limited.is_ready)
    for host in unlimited, limited:
        (copy,) = host.keys.glob("code/*.copy")
        os.truncate(copy, 0)
    wait_for(lambda: unlimited.keeps(bug(1)))
    wait_for(lambda: unlimited.blocks(bug(1)))
    survives = never(lambda: not limited.is_alive())
    assert survives or limited.process.wait() == -signal.SIGBUS
    expect(survives, "an agent that may not copy its code cache goes on when its disk fails")
