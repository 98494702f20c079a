"""The members must not redraw again and again for a host that answers them, but cannot take a seat.

Trigger: the only host of one of four datacenters has a full disk, and so loses its seat.
Control: once its disk has room, it gets its seat back.
Before the fix: meanwhile the seats change hands without end, and the status says that this will mend the crowding.
"""

import shutil
import subprocess
from contextlib import suppress

from rig.fleet import Fleet, FoundedFleet
from rig.program import WORK, each, spawn, wait_for
from rig.services import bug, toy
from rig.verdict import expect, never, fixed_bug, say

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


def fill_disk(fleet, host):
    host.stop()
    shutil.copytree(host.data, WORK / "data")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "none", host.data], check=True)
    shutil.copytree(WORK / "data", host.data, dirs_exist_ok=True)
    host.start()
    fleet.settle()
    with suppress(OSError):
        (host.data / "filler").write_bytes(bytes(32 << 20))
    numbers, detector = iter(range(1000)), next(it for it in fleet.split()[1] if it is not host)
    wait_for(lambda: detector.detect(bug(next(numbers))) and "cordon_disk_failing 1" in host.call("/metrics")[1])


@fixed_bug("core-281", alone=True)
def case():
    fleet = UnevenFleet()
    lone = next(host for host in fleet.hosts if host.name == "h0")
    fill_disk(fleet, lone)
    wait_for(lambda: lone not in fleet.split()[0])
    epoch = lone.status()["epoch"]
    expect(never(lambda: lone.status()["epoch"] >= epoch + 3), "the handovers end")
    say(crowded := fleet.query("status")["crowded"])
    expect(not crowded["mends_itself"], "the status promises no draw that cannot help")
    (lone.data / "filler").unlink()
    wait_for(lambda: lone in fleet.split()[0])
