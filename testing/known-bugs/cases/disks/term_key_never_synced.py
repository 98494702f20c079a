"""A member can take its seat with a term key that was never synced, and that a power cut would take.

Trigger: a nominee is killed between writing its key and syncing it, and is restarted.
Control: if it is not killed, each new member has synced its key.
Without the fix: a new member votes, and strace has seen no sync of its key.
"""

import time

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.verdict import expect, fixed_bug


def start_traced(host, dies_at_sync):
    files = [word for name in ("term-1.key", "term-1.new", "term-1.key.new") for word in ("-P", host.keys / name)]
    kill = ["-e", "inject=fsync,fdatasync:error=EINTR:signal=KILL"] if dies_at_sync else []
    host.start(["strace", "-DDqfA", "-o", host.home / "syncs", *files, "-e", "trace=fsync,fdatasync", *kill])


def all_have_synced(dies_at_sync):
    fleet = LabFleet(hosts=12)
    (member, *_), others = fleet.split()
    for host in others:
        host.kill()
        start_traced(host, dies_at_sync)
    fleet.settle()
    fleet.command("rotate")

    def has_rotated():
        for host in others:
            if not host.is_alive():
                start_traced(host, dies_at_sync=False)
        return member.status().get("epoch") == 1

    wait_for(has_rotated, every=0.01)
    time.sleep(3)
    voting = [host for host in fleet.split()[0] if host in others and host.status().get("paused") is False]
    assert voting
    fleet.stop()
    return all("= 0" in (host.home / "syncs").read_text() for host in voting)


@fixed_bug("ledger-7", alone=True, needs=["strace"])
def case():
    assert all_have_synced(dies_at_sync=False)
    expect(all_have_synced(dies_at_sync=True), "every member's term key has been synced")
