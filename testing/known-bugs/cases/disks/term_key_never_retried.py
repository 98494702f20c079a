"""A nominee that once fails to write its term key never tries again, so that rotation stalls.

Trigger: the key folders of every host but three members are full for a moment, while those hosts are nominated.
Control: a rotation succeeds before the folders are full.
Without the fix: when there is room again, two more rotations fail.
"""

import shutil
import subprocess
import time
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import each, within
from rig.verdict import expect, fixed_bug


def move_keys_to_small_disk(host):
    host.kill()
    host.keys.rename(host.home / "keys.old")
    host.keys.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m,mode=700", "tmpfs", host.keys], check=True)
    shutil.copytree(host.home / "keys.old", host.keys, dirs_exist_ok=True)
    host.start()


def rotates(fleet):
    epoch = fleet.hosts[0].status()["epoch"]
    fleet.command("rotate")
    return within(15, lambda: fleet.hosts[0].status()["epoch"] > epoch)


@fixed_bug("storage-14", alone=True)
def case():
    fleet = LabFleet()
    each(move_keys_to_small_disk, fleet.hosts)
    fleet.settle()
    assert rotates(fleet)
    time.sleep(5)
    members, others = fleet.split()
    full = [*others, members[0]]
    for host in full:
        with suppress(OSError):
            (host.keys / "fill").write_bytes(bytes(2 << 20))
    while not all("cannot make a term key" in host.said() for host in full):
        assert not rotates(fleet)
    for host in full:
        (host.keys / "fill").unlink()
    time.sleep(5)
    expect(rotates(fleet) or rotates(fleet), "the committee rotates once the disks have room again")
