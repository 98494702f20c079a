"""An agent that may not copy its code cache into memory maps the files, and dies if a page of one cannot be read.

Trigger: its limit on the size of files is below the size of its native code, and the cache's files are then cut short.
That stands in for a read error, as in `unreadable_code_cache.py`.
Control: it blocks the exploit under that limit. A host without the limit survives the same loss.
Before the fix: it dies of SIGBUS, and its service has no guard.
"""

import os
import signal
import subprocess

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug


def survives_losing_its_cache(host):
    files = [path for path in (host.keys / "code").rglob("*") if path.is_file()]
    assert files
    for file in files:
        os.truncate(file, 0)
    wait_for(lambda: host.blocks(bug(1)) or not host.is_alive())
    return host.is_alive()


@fixed_bug("agent-4")
def case():
    fleet = FoundedFleet()
    fleet.confirm(bug(1))
    unlimited, limited, *_ = fleet.split()[1]
    limited.stop()
    limited.start(["prlimit", "--fsize=65536"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_for(lambda: limited.blocks(bug(1)))

    assert survives_losing_its_cache(unlimited)
    survives = survives_losing_its_cache(limited)
    assert survives or os.waitstatus_to_exitcode(os.waitpid(limited.pid, 0)[1]) == -signal.SIGBUS
    expect(survives, "an agent that may not copy its code cache goes on guarding when its disk fails")
