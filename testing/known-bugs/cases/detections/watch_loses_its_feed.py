"""`cordon watch` drops the inputs that it holds when it can no longer read its feed.

Trigger: while the agent is away, the watcher reads a crash. The fuzzer's folder is then deleted, as for a fresh run.
Control: the watcher exits with an error that names the folder.
Before the fix: it exits at once, and the crash is lost.
"""

import shutil

from rig.fleet import LabFleet
from rig.program import WORK, spawn, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("proxy-18")
def case():
    (member, *_), (host, *_) = LabFleet().split()
    host.stop()
    crashes = WORK / "crashes"
    crashes.mkdir()
    (crashes / "crash-1").write_bytes(bug(1))
    watcher = spawn("watch", "fresh", "--crashes", crashes, "--api", host.api)
    wait_for(lambda: "is the agent running" in watcher.said())
    shutil.rmtree(crashes)
    wait_for(lambda: f"cannot read {crashes}" in watcher.said())
    host.start()
    wait_for(watcher.poll)
    expect(eventually(lambda: member.blocks(bug(1))), "the crash that it had read is confirmed")
