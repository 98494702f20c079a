"""A stale note in the code cache leads an agent to a file of another local user, who can thus hang its start.

Trigger: the notes name a process id and a descriptor that now are someone else's. First that is a true copy, which another
user owns, and could take a lease on. Then it is a pipe with a copy's name.
Control: the agent does share that copy while it is its own user's.
Before the fix: the agent maps the other user's copy, and then never starts.
"""

import fcntl
import os
import re
import subprocess
from pathlib import Path

from rig.fleet import FoundedFleet
from rig.program import WORK, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug

NOBODY = 65534


def pipe_with_a_copy_s_name():
    folder = WORK / "mount"
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "none", folder], check=True)
    os.mkfifo(path := folder / "memfd:cordon")
    pipe = os.open(path, os.O_PATH)
    path.unlink()
    subprocess.run(["umount", "--lazy", folder], check=True)
    return pipe


def start_with_offer(host, descriptor):
    assert os.readlink(f"/proc/self/fd/{descriptor}") == "/memfd:cordon (deleted)"
    host.kill()
    for note in host.keys.glob("code/*.offer"):
        note.write_text(f"{os.getpid()} {descriptor}\n")
    host.start()


def shares(host, copy):
    start_with_offer(host, copy)
    wait_for(lambda: host.blocks(bug(1)))
    return re.search(rf" {os.fstat(copy).st_ino} +/memfd:", Path(f"/proc/{host.pid}/maps").read_text())


@fixed_bug("agent-39")
def case():
    fleet = FoundedFleet()
    fleet.confirm(bug(1))
    host = fleet.split()[1][-1]
    host.stop()
    copy = os.memfd_create("cordon", os.MFD_ALLOW_SEALING)
    os.write(copy, next(host.keys.glob("code/*.head")).read_bytes())
    fcntl.fcntl(copy, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW | fcntl.F_SEAL_WRITE)
    assert shares(host, copy)
    os.fchown(copy, NOBODY, NOBODY)
    expect(not shares(host, copy), "an agent does not use another user's copy")

    start_with_offer(host, pipe_with_a_copy_s_name())
    expect(eventually(lambda: host.blocks(bug(1))), "an agent starts though a note leads to a pipe")
