"""A nominee accepts its seat with a term key whose every sync has failed, and that a power cut would take.

Trigger: each sync of the key fails, both when it is made and when a start saves it again.
Control: once the syncs succeed, the same processes accept, and the handover takes place.
Without the fix: they accept while the syncs still fail.
"""

import os
import re
import signal
from pathlib import Path

from rig.fleet import FoundedFleet
from rig.program import background, wait_for
from rig.verdict import expect, fixed_bug, never


def start_failing(host, how):
    traced = ["-o", host.home / "syncs", "-P", host.keys / "term-1.key", "-e", "trace=fsync,fdatasync"]
    host.start(["strace", "-DDqfA", "-I1", *traced, "-e", f"inject=fsync,fdatasync:error=EIO{how}"])


def mend_disk(host):
    status = Path(f"/proc/{host.pid}/status")
    tracer = wait_for(lambda: int(re.search(r"TracerPid:\s*(\d+)", status.read_text())[1]))
    os.kill(tracer, signal.SIGKILL)


@fixed_bug("ledger-12", alone=True, needs=["strace"])
def case():
    fleet, failing = FoundedFleet(hosts=7), []
    for host in fleet.hosts:
        host.kill()
        start_failing(host, ":signal=KILL")
        fleet.settle()
    background(fleet.attempt, "rotate")

    def restart_nominees():
        for host in fleet.hosts:
            if not host.is_alive():
                failing.append(host)
                start_failing(host, "")

    def has_accepted():
        restart_nominees()
        return any(entry["kind"] == "accept" for host in fleet.hosts for entry in host.log())

    wait_for(lambda: restart_nominees() or len(failing) >= 4)
    wait_for(lambda: all(host.is_ready() for host in failing[:4]))
    expect(never(has_accepted), "no nominee accepts with a key that is not synced")
    for host in failing:
        mend_disk(host)
    for host in set(fleet.hosts) - set(failing):
        host.restart()
    # Nominees that are slow to accept are passed over, so the committee may have given this rotation up.
    fleet.attempt("rotate")
    wait_for(lambda: failing[0].status()["epoch"] > 0)
    assert set(failing) & set(fleet.split()[0])
