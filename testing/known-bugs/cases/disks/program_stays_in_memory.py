"""An agent maps pages that the kernel may drop and then fail to read again, which would kill it.

Trigger: the kernel is asked which files a guarding agent has mapped, and which of those are locked in memory.
Control: the agent's program is among them. An agent that may lock nothing guards all the same.
Before the fix: none is locked. `disk_fails_every_read.py` shows what follows from that.
"""

import os
import re
import sys
from pathlib import Path

from rig.fleet import FoundedFleet
from rig.program import CORDON, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, say

NO_LOCKING = ["prlimit", "--memlock=0", "setpriv", "--bounding-set=-ipc_lock", "--inh-caps=-ipc_lock"]
# It runs a program under PR_SET_MDWE, if the kernel has that, which Linux 6.3 added.
NO_WRITABLE_CODE = [sys.executable, "-c", "import ctypes, os, sys; ctypes.CDLL(None).prctl(65, 1, 0, 0, 0); "
                    "os.execvp(sys.argv[1], sys.argv[1:])"]


def on_disk(host):
    """The files with a mapped page that is neither locked nor the agent's own copy."""
    maps = Path(f"/proc/{host.pid}/smaps").read_text()
    head = r"(?ms)^\w+-\w+ r\S+ \w+ \S+ \d+ +(/(?!memfd:)[^\n]*)"
    files = re.findall(head + r".*?^Size: +(\d+).*?^Anonymous: +(\d+).*?^VmFlags:([^\n]*)", maps)
    assert os.path.realpath(CORDON) in (path for path, *_ in files)
    found = {path for path, size, own, flags in files if "lo" not in flags.split() and own != size}
    say("on the disk:", found)
    return found


@fixed_bug("agent-38")
def case():
    fleet = FoundedFleet()
    host = fleet.split()[1][-1]
    fleet.confirm(bug(1))
    expect(not on_disk(host), "no page of the agent depends on a disk")

    host.stop()
    host.start(prefix=NO_LOCKING)
    wait_for(lambda: host.blocks(bug(1)))
    expect(not on_disk(host), "nor does one of an agent that may lock nothing")

    host.stop()
    host.start(prefix=NO_LOCKING + NO_WRITABLE_CODE)
    wait_for(lambda: host.blocks(bug(1)))
    expect(bool(on_disk(host)) == ("raise `ulimit -l`" in host.said()), "one that may do neither guards, and warns")
