"""An agent that may not lock memory dies if the disk that holds its program fails, and the kernel has dropped its pages.

Trigger: two hosts each run their own copy of the program from a loop device, and one may lock nothing. The device fails, and
the kernel is told to reclaim their mapped files, as in `disk_fails_every_read.py`.
Control: both block the exploit before that, and reading another file of that disk fails. The host that may lock survives.
Before the fix: the other dies of SIGBUS, and its service has no guard.
"""

import ctypes
import os
import shutil
import signal
import subprocess
from pathlib import Path

from rig.fleet import FoundedFleet
from rig.program import CORDON, WORK, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug

PROCESS_MADVISE, MADV_PAGEOUT = 440, 21
NO_LOCKING = ["prlimit", "--memlock=0", "setpriv", "--bounding-set=-ipc_lock", "--inh-caps=-ipc_lock"]


def run(*words):
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()


def survives_reclaim(host, folder):
    process = os.pidfd_open(host.pid)
    for line in Path(f"/proc/{host.pid}/maps").read_text().splitlines():
        if str(folder) in line:
            start, end = (int(it, 16) for it in line.split()[0].split("-"))
            pages = (ctypes.c_size_t * 2)(start, end - start)
            ctypes.CDLL(None).syscall(PROCESS_MADVISE, process, pages, ctypes.c_size_t(1), MADV_PAGEOUT, 0)
    wait_for(lambda: host.blocks(bug(1)) or not host.is_alive())
    return host.is_alive()


@fixed_bug("agent-38", alone=True)
def case():
    fleet, disk, image = FoundedFleet(), WORK / "disk", WORK / "image"
    fleet.confirm(bug(1))
    disk.mkdir()
    run("mkfs.ext4", "-q", image, "800M")
    run("mount", "-o", "loop", image, disk)
    other = shutil.copy(__file__, disk)
    locked, unlocked, *_ = fleet.split()[1]
    for host, limits in (locked, []), (unlocked, NO_LOCKING):
        program = shutil.copy(CORDON, disk / host.name)
        host.stop()
        host.start(prefix=[*limits, "sh", "-c", f'exec {program} "$@"'])
        wait_for(lambda: host.blocks(bug(1)))
    run("sync", "-f", disk)

    os.truncate(image, 0)
    run("losetup", "-c", run("findmnt", "-no", "SOURCE", disk))
    assert subprocess.run(["dd", f"if={other}", "iflag=direct", "bs=4096"], capture_output=True).returncode
    assert survives_reclaim(locked, disk)
    survives = survives_reclaim(unlocked, disk)
    assert survives or os.waitstatus_to_exitcode(os.waitpid(unlocked.pid, 0)[1]) == -signal.SIGBUS
    expect(survives, "an agent that may not lock memory goes on guarding though its program cannot be read")
