"""With `block_unchecked`, an exploit passes if the sandbox fails.

Trigger: the agent starts with too little address space for a sandbox, as under `LimitAS`.
Control: without that limit the exploit is blocked by its signature.
Before the fix: the agent says that it is catching up, and a caller that fails open passes the exploit.
"""

from rig.fleet import LabFleet
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug, say


@fixed_bug("agent-23")
def case():
    fleet = LabFleet(services=[toy(settings="block_unchecked = true")])
    fleet.confirm(bug(1))
    host = fleet.split()[1][0]
    host.stop()
    host.start(["prlimit", f"--as={1 << 40}"])
    say(reply := host.verdict(bug(1)))
    assert reply.get("reason") == "sandbox_failed"
    expect(reply["verdict"] == "block", "the guard blocks what its sandbox fails on")
