"""An agent maps pages that the kernel may drop and then fail to read again, which would kill it.

Trigger: the kernel is asked which files a guarding agent has mapped, and which of those are locked in memory.
Control: the agent's program is among them. An agent that may lock nothing guards all the same, and says why it is at risk.
Before the fix: none is locked. `disk_fails_every_read.py` shows what follows from that.
"""

import ctypes
import os
import re
from pathlib import Path

from rig.fleet import FoundedFleet
from rig.program import CORDON, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, say


def may_lock():
    """Root may not in some containers. The agent, which needs less, must then lock all the same or say that it cannot."""
    libc, memory = ctypes.CDLL(None), ctypes.create_string_buffer(128 << 20)
    return libc.mlock(memory, ctypes.c_size_t(len(memory))) == 0


@fixed_bug("agent-38")
def case():
    fleet = FoundedFleet()
    host = fleet.split()[1][-1]
    fleet.confirm(bug(1))
    maps = Path(f"/proc/{host.pid}/smaps").read_text()
    files = re.findall(r"(?ms)^\w+-\w+ r\S+ \w+ \S+ \d+ +(/(?!memfd:)[^\n]*).*?^VmFlags:([^\n]*)", maps)
    assert os.path.realpath(CORDON) in dict(files)
    unlocked = {path for path, flags in files if "lo" not in flags.split()}
    say("not locked:", unlocked)
    is_safe = not unlocked or not may_lock() and wait_for(lambda: "ulimit -l" in host.said())
    expect(is_safe, "no page of the agent depends on a disk")

    host.stop()
    host.start(prefix=["prlimit", "--memlock=0", "setpriv", "--bounding-set=-ipc_lock", "--inh-caps=-ipc_lock"])
    wait_for(lambda: host.blocks(bug(1)))
    assert unlocked or wait_for(lambda: "ulimit -l" in host.said())
