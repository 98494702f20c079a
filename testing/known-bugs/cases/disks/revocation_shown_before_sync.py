"""A host with a sound disk shows a revocation before it has synced it, so that a power cut brings the signature back.

Trigger: each sync takes 0.3 s. A host is killed as soon as it has shown the revocation. Unless it had synced its note and
that note's folder by then, its `data` and `keys` are put back as they were, which stands in for a power cut.
Control: each host starts with no peer in reach, and blocks by a signature that was not revoked.
Before the fix: it blocks by the revoked signature too.

A host need wait only 1 s for its disk. One that took longer is excused, so a slow machine cannot fail this case.
"""

import os
import shutil
import subprocess
import time

from rig.fleet import FoundedFleet
from rig.program import WORK, background, each, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, say

SLOW_DISK = r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static __thread int has_synced_note;
static int sync_slowly(int fd) {
    char link[64], path[4096] = "";
    if (access("slow", F_OK)) return syscall(SYS_fsync, fd);
    sprintf(link, "/proc/self/fd/%d", fd);
    readlink(link, path, sizeof path - 1);
    usleep(300000);
    if (has_synced_note && !strcmp(strrchr(path, '/'), "/keys")) close(creat(getenv("SYNCED"), 0600));
    has_synced_note = strstr(path, "/revoked-") != 0;
    return 0;
}
int fsync(int fd) { return sync_slowly(fd); }
int fdatasync(int fd) { return sync_slowly(fd); }
"""


@fixed_bug("storage-18")
def case():
    subprocess.run(["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", "slow.so"], input=SLOW_DISK.encode(), check=True)
    fleet = FoundedFleet()
    entry = fleet.confirm(bug(1))
    fleet.confirm(bug(2))
    ways = {
        "a verdict": lambda host: host.check(bug(1)).get("verdict") == "allow",
        "the log": lambda host: any(it["kind"] == "revoke" for it in host.log()),
        "a detection's answer": lambda host: host.detect(bug(1))[1].get("status") == "revoked",
    }
    hosts = dict(zip(ways, fleet.split()[1]))
    for host in hosts.values():
        host.stop()
        for folder in host.data, host.keys:
            shutil.copytree(folder, f"{folder}.backup")
        host.start(env=os.environ | {"LD_PRELOAD": str(WORK / "slow.so"), "SYNCED": str(host.home / "synced")})
    fleet.settle()

    def cut_power(way):
        host = hosts[way]
        wait_for(lambda: ways[way](host), every=0.01)
        is_synced, took = (host.home / "synced").exists(), time.monotonic() - began
        host.kill()
        say(way, f"showed it after {took:.2f} s, and the note was synced: {is_synced}")
        for folder in () if is_synced or took >= 1 else (host.data, host.keys):
            shutil.rmtree(folder)
            os.rename(f"{folder}.backup", folder)

    (WORK / "slow").touch()
    began = time.monotonic()
    command = background(fleet.attempt, "revoke", entry)
    each(cut_power, ways)
    command.join()
    fleet.stop()
    for way, host in hosts.items():
        host.start()
        wait_for(lambda: host.blocks(bug(2)))
        expect(not host.blocks(bug(1)), f"a revocation that {way} has shown outlasts a power cut")
        host.kill()
