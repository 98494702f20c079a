"""Power cuts on one machine. A kill keeps the page cache, so power.c notes how much of each file is synced."""

import os
import subprocess
from pathlib import Path


def preloadable(work, name):
    """Compiles the C file of this name, which is beside this one."""
    library = work / f"{name}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name(f"{name}.c")], check=True)
    return library


class Power:
    def __init__(self, work):
        self.work, self.library = work, preloadable(work, "power")

    def notes(self, host):
        return self.work / f"{host}/synced"

    def environment(self, host):
        return {"LD_PRELOAD": str(self.library), "AUDIT_SYNCED": str(self.notes(host))}

    def cut(self, host, store, rng):
        """Takes away all that was not synced, or the end of it. Returns the number of bytes."""
        found, notes = store.stat(), self.notes(host)
        syncs = (map(int, line.split()) for line in notes.read_text().splitlines()) if notes.exists() else []
        synced = min(max((size for inode, size in syncs if inode == found.st_ino), default=0), found.st_size)
        os.truncate(store, kept := rng.choice([synced, rng.randint(synced, found.st_size)]))
        return found.st_size - kept

    def reset(self, host, store):
        """The audit has changed this store, and all that it left there counts as synced."""
        self.notes(host).write_text(f"{store.stat().st_ino} {store.stat().st_size}\n" if store.exists() else "")
