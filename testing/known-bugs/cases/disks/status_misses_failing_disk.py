"""`cordon status` calls a fleet healthy in which an ordinary host cannot write its log.

Trigger: that host's disk is full when a signature is ordered.
Control: its own metrics say that its disk is failing.
"""

import shutil
import subprocess
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import WORK, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, say


@fixed_bug("K34")
def case():
    fleet = LabFleet()
    detector, host, *_ = fleet.split()[1]
    host.stop()
    shutil.copytree(host.data, WORK / "data")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "none", host.data], check=True)
    shutil.copytree(WORK / "data", host.data, dirs_exist_ok=True)
    host.start()
    fleet.settle()
    with suppress(OSError):
        (host.data / "filler").write_bytes(bytes(32 << 20))
    numbers = iter(range(1000))
    wait_for(lambda: detector.detect(bug(next(numbers))) and "cordon_disk_failing 1" in host.call("/metrics")[1])
    say(status := fleet.attempt("status").stdout)
    expect("disk" in status, "the status shows the failing disk")
