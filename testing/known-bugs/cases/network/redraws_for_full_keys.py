"""The members must not redraw again and again for a host that cannot save a term's key.

Trigger: the only host of one of four datacenters loses its seat, and returns with no room beside its keys.
Control: once there is room, it gets its seat back.
Before the fix: meanwhile the seats change hands without end.
"""

import shutil
import subprocess
from contextlib import suppress

from rig.fleet import Fleet, FoundedFleet
from rig.program import WORK, each, spawn, wait_for
from rig.services import toy
from rig.verdict import expect, never, fixed_bug

DATACENTERS = ["lone", "a", "a", "b", "b", "c", "c", "c"]


class UnevenFleet(FoundedFleet):
    def __init__(self):
        Fleet.__init__(self)
        self.service, numbers = toy(), range(len(DATACENTERS))
        words = ["--operator", "alice", "--dir", self.folder, "--listen", f"{self.ip}:7399", "--committee", 4]
        words += ["--round-trip", "20ms", "--replace-after", "2s", "--service", self.service]
        spawn("init", *words, *(f"--datacenter={it}={DATACENTERS.count(it)}" for it in sorted(set(DATACENTERS))))
        assert all(done.returncode == 0 for done in each(self.found, numbers, len(numbers)))
        for number in numbers:
            self.start_host(number)
        self.settle()

    def found(self, number):
        file = self.folder / f"{DATACENTERS[number]}.token"
        return self.join(wait_for(lambda: file.exists() and file.read_text().strip()), number)


def fill_keys(host):
    shutil.copytree(host.keys, WORK / "keys")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "none", host.keys], check=True)
    shutil.copytree(WORK / "keys", host.keys, dirs_exist_ok=True)
    with suppress(OSError):
        (host.keys / "filler").write_bytes(bytes(32 << 20))


@fixed_bug("core-283", alone=True)
def case():
    fleet = UnevenFleet()
    lone = next(host for host in fleet.hosts if host.name == "h0")
    lone.stop()
    wait_for(lambda: lone not in fleet.split()[0])
    fill_keys(lone)
    lone.start()
    fleet.settle()
    epoch = lone.status()["epoch"]
    expect(never(lambda: lone.status()["epoch"] >= epoch + 4), "the handovers end")
    (lone.keys / "filler").unlink()
    wait_for(lambda: lone in fleet.split()[0])
