"""After an error of its feed, `cordon watch` neither exits nor reads again while the agent refuses an input that it holds.

Trigger: a host that lacks a new build's module refuses a harmless input. The fuzzer's folder is deleted and made again.
Control: the host takes a new exploit that is sent to it directly, refuses the harmless one throughout, and the watcher has not exited.
Before the fix: a crash in the new folder is never submitted.
"""

import shutil

from rig.fleet import LabFleet
from rig.program import WORK, spawn, wait_for
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("proxy-22")
def case():
    fleet, other = LabFleet(services=[toy(bugs=8)]), toy(1, bugs=8)
    (member, *_), (host, *_) = fleet.split()
    with host.hold_up_module(other):
        spawn("upgrade", other, "--config", fleet.config)  # It waits for every host to have the module.
        wait_for(lambda: any(it["kind"] == "add_build" for it in host.log()))
        assert host.detect(bug(1, slot=3))[0] == 429
        crashes = WORK / "crashes"
        crashes.mkdir()
        (crashes / "crash-1").write_bytes(bug(1, slot=3))
        watcher = spawn("watch", "toy", "--crashes", crashes, "--api", host.api)
        wait_for(lambda: "429" in watcher.said())
        shutil.rmtree(crashes)
        wait_for(lambda: f"cannot read {crashes}" in watcher.said())
        crashes.mkdir()
        (crashes / "crash-2").write_bytes(bug(2))
        wait_for(lambda: host.detect(bug(3))[0] == 202 or member.blocks(bug(3)))
        assert watcher.poll() is None
        expect(eventually(lambda: member.blocks(bug(2))), "the crash in the new folder is confirmed")
        assert host.detect(bug(1, slot=3))[0] == 429
