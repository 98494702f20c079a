"""A host allows a request on a revocation that it has not synced, and blocks it again after a power cut.

Trigger: its syncs hang from before the revocation. It learns of that, is killed, and starts with no peer in reach.
Its `data` and `keys` are put back as they were before the revocation, as if all unsynced writes were lost.
Control: a host that loses only what it wrote to `data` allows the request, and does not block it afterwards.
Before the fix: the first host said `allow`, and then `block`. It also did so for a service's last signature.
"""

import os
import shutil
import subprocess

from rig.fleet import FoundedFleet
from rig.program import WORK, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug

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
UNSAVED = {"verdict": "unchecked", "unchecked": True, "reason": "disk_failing"}
ALLOW = {"verdict": "allow"}


def blocks_when_alone(host):
    host.start()
    wait_for(lambda: host.blocks(bug(2)))
    blocks = host.blocks(bug(1))
    host.kill()
    return blocks


@fixed_bug("storage-18")
def case():
    subprocess.run(["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", "slow.so"], input=SLOW_DISK.encode(), check=True)
    fleet = FoundedFleet()
    *_, mended, control, victim = fleet.split()[1]
    entry = fleet.confirm(bug(1))
    last = fleet.confirm(bug(2))
    for host in mended, control, victim:
        host.stop()
    backups = {it: shutil.copytree(it, f"{it}.backup") for it in (control.data, victim.data, victim.keys)}
    control.start()
    for host in mended, victim:
        host.start(env=os.environ | {"LD_PRELOAD": str(WORK / "slow.so")})
    fleet.settle()
    (WORK / "slow").touch()
    fleet.command("revoke", entry)
    wait_for(lambda: control.check(bug(1)) == ALLOW)
    answer = wait_for(lambda: (reply := victim.verdict(bug(1)))["verdict"] != "block" and reply)
    expect(answer == UNSAVED, "a host that cannot sync a revocation stops blocking, and says why it cannot allow")
    control.kill()
    victim.kill()

    fleet.command("revoke", last)
    wait_for(lambda: not mended.blocks(bug(2)))
    expect(mended.check(bug(2)) == UNSAVED, "the same holds for the service's last signature")
    assert mended.check(bug(2, slot=3)) == ALLOW
    (WORK / "slow").unlink()
    wait_for(lambda: mended.check(bug(1)) == mended.check(bug(2)) == ALLOW)
    fleet.stop()

    for folder, backup in backups.items():
        shutil.rmtree(folder)
        os.rename(backup, folder)
    assert not blocks_when_alone(control)
    expect(answer["verdict"] != "allow" or not blocks_when_alone(victim), "no power cut takes an `allow` back")
