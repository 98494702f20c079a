"""One unreadable sector of `data/store` keeps an agent from starting.

Trigger: a read of bytes 4096 to 8191 fails with EIO, which is how a real disk reports damage.
Control: if the same bytes read as garbage, the agent starts and guards.
Before the fix: the agent exits.
"""

import os
import subprocess

from rig.fleet import FoundedFleet
from rig.program import WORK, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug

BAD_SECTOR = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
/* As in Linux, a read that reaches the bad sector is cut short, and one that starts in it fails. */
ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    struct stat file;
    if (!fstat(fd, &file) && file.st_ino == strtoull(getenv("BAD_INODE"), 0, 10) && at < 8192 && at + size > 4096) {
        if (at >= 4096) return errno = EIO, -1;
        size = 4096 - at;
    }
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, to, size, at);
}
"""


def starts(host, **options):
    host.start(**options)
    wait_for(lambda: not host.is_alive() or host.is_ready() and host.blocks(bug(1)))
    return host.is_alive()


@fixed_bug("storage-16")
def case():
    subprocess.run(["clang-19", "-shared", "-fPIC", "-xc", "-", "-o", "bad.so"], input=BAD_SECTOR.encode(), check=True)
    fleet = FoundedFleet()
    for number in 1, 2:
        fleet.confirm(bug(number) + b"x" * 9000)
    stores = {host: host.data / "store" for host in fleet.split()[0]}
    garbled, unreadable, *_ = [host for host, store in stores.items() if store.read_bytes().count(b"x") > 9000]
    garbled.kill()
    with open(stores[garbled], "r+b") as store:
        store.seek(4096)
        store.write(b"?" * 4096)
    assert starts(garbled)
    unreadable.kill()
    bad_disk = {"LD_PRELOAD": str(WORK / "bad.so"), "BAD_INODE": str(stores[unreadable].stat().st_ino)}
    has_started = starts(unreadable, env=os.environ | bad_disk)
    assert has_started or "Input/output error" in unreadable.said(), unreadable.said()
    expect(has_started, "an agent starts although a sector is unreadable")
