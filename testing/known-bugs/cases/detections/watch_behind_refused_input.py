"""One input that the agent keeps refusing stops `cordon watch` from submitting an exploit.

Trigger: the host lacks the module of a new build, so it answers 429 to an input that is covered. A new crash comes after that one.
Control: the same host accepts another new exploit that is posted to it, and the fleet blocks that. It refuses the covered input throughout.
Before the fix: the covered input is sent again and again, and the crash behind it is never submitted.
"""

from rig.fleet import LabFleet
from rig.program import WORK, spawn, wait_for
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("proxy-17")
def case():
    fleet, second = LabFleet(services=[toy(bugs=8)]), toy(1, bugs=8)
    (member, *_), (host, *_) = fleet.split()
    fleet.confirm(bug(1))
    _compiling = host.hold_up_module(second)
    spawn("upgrade", second, "--config", fleet.config)  # It waits for every host to have the module.
    wait_for(lambda: any(it["kind"] == "add_build" for it in host.log()))
    wait_for(lambda: host.detect(bug(2))[0] == 202 or member.blocks(bug(2)))
    wait_for(lambda: member.blocks(bug(2)))
    assert host.detect(bug(1))[0] == 429

    crashes = WORK / "crashes"
    crashes.mkdir()
    (crashes / "crash-1").write_bytes(bug(1))
    watcher = spawn("watch", "toy", "--crashes", crashes, "--api", host.api)
    wait_for(lambda: "429" in watcher.said())
    (crashes / "crash-2").write_bytes(bug(3))
    expect(eventually(lambda: member.blocks(bug(3))), "the crash behind a refused input is confirmed")
    assert host.detect(bug(1))[0] == 429
