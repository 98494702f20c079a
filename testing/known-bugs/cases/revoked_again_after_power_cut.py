"""A host that has obeyed a revocation blocks by the signature again if it loses power before it has synced anything about it.

Trigger: its syncs hang from before the revocation. It obeys, is killed, and starts with no peer in reach.
Its `data` and `keys` are put back as they were before the revocation, which stands in for the loss of all unsynced writes.
Control: a host that loses only what it wrote to `data` does not block by that signature.
Expected failure: it answers `block`.
"""

import os
import shutil
import subprocess

from rig.fleet import FoundedFleet
from rig.program import WORK, wait_for
from rig.services import bug
from rig.verdict import expect, open_bug

SLOW_DISK = r"""
#include <sys/syscall.h>
#include <unistd.h>
static int sync_unless_slow(int fd) {
    while (!access("slow", F_OK)) sleep(1);
    return syscall(SYS_fsync, fd);
}
int fsync(int fd) { return sync_unless_slow(fd); }
int fdatasync(int fd) { return sync_unless_slow(fd); }
"""


def blocks_when_alone(host):
    host.start()
    wait_for(lambda: host.blocks(bug(2)))
    blocks = host.blocks(bug(1))
    host.kill()
    return blocks


@open_bug("storage-18")
def case():
    subprocess.run(["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", "slow.so"], input=SLOW_DISK.encode(), check=True)
    fleet = FoundedFleet()
    *_, control, victim = fleet.split()[1]
    entry = fleet.confirm(bug(1))
    fleet.confirm(bug(2))
    for host in control, victim:
        host.stop()
    backups = {it: shutil.copytree(it, f"{it}.backup") for it in (control.data, victim.data, victim.keys)}
    control.start()
    victim.start(env=os.environ | {"LD_PRELOAD": str(WORK / "slow.so")})
    fleet.settle()
    (WORK / "slow").touch()
    fleet.command("revoke", entry)
    wait_for(lambda: all(host.check(bug(1)).get("verdict") == "allow" for host in (control, victim)))
    fleet.stop()

    for folder, backup in backups.items():
        shutil.rmtree(folder)
        os.rename(backup, folder)
    assert not blocks_when_alone(control)
    expect(not blocks_when_alone(victim), "a revoked signature stays lifted after a power cut")
