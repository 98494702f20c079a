"""An agent dies if the disk that holds its code cache or its program fails, and the kernel has dropped their pages.

Trigger: one host has its code cache on a loop device, and another its program. The device shrinks to nothing, so that every
read fails. The kernel is then told to reclaim each agent's mapped files, as it would when memory is short.
Control: reading another file of that disk fails.
Before the fix: both agents die of SIGBUS.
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


def run(*words):
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()


def reclaim(host, folder):
    process = os.pidfd_open(host.pid)
    for line in Path(f"/proc/{host.pid}/maps").read_text().splitlines():
        if str(folder) in line:
            start, end = (int(it, 16) for it in line.split()[0].split("-"))
            pages = (ctypes.c_size_t * 2)(start, end - start)
            ctypes.CDLL(None).syscall(PROCESS_MADVISE, process, pages, ctypes.c_size_t(1), MADV_PAGEOUT, 0)


@fixed_bug("agent-4", "agent-38", alone=True)
def case():
    fleet, disk, image = FoundedFleet(), WORK / "disk", WORK / "image"
    fleet.confirm(bug(1))
    disk.mkdir()
    run("mkfs.ext4", "-q", image, "400M")
    run("mount", "-o", "loop", image, disk)
    program, other = shutil.copy(CORDON, disk), shutil.copy(__file__, disk)
    hosts = dict(zip(("code cache", "program"), fleet.split()[1]))
    hosts["code cache"].restart(code_cache=str(disk / "code"))
    hosts["program"].stop()
    hosts["program"].start(prefix=["sh", "-c", f'exec {program} "$@"'])
    wait_for(lambda: all(host.blocks(bug(1)) for host in hosts.values()))
    run("sync", "-f", disk)

    os.truncate(image, 0)
    run("losetup", "-c", run("findmnt", "-no", "SOURCE", disk))
    assert subprocess.run(["dd", f"if={other}", "iflag=direct", "bs=4096"], capture_output=True).returncode
    for what, host in hosts.items():
        reclaim(host, disk)
        wait_for(lambda: host.blocks(bug(1)) or not host.is_alive())
        assert host.is_alive() or os.waitstatus_to_exitcode(os.waitpid(host.pid, 0)[1]) == -signal.SIGBUS
        expect(host.is_alive(), f"an agent goes on guarding though its {what} cannot be read")
