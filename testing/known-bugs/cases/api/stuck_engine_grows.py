"""While an agent's engine is stuck, clients can make the agent grow without limit.

Trigger: the engine's thread is held during a turn. Clients then send large requests that trip an undecided fault.
Control: the guard holds each of them, and still blocks a confirmed attack.
Before the fix: each held request stays in the engine's queue, so the agent keeps most of the 2,000 MiB.
"""

from rig.engine import hang_engine
from rig.fleet import LabFleet
from rig.program import each, wait_for
from rig.services import bug, changed_toy
from rig.verdict import expect, fixed_bug, say

LARGE = bug(2).ljust(4 << 20, b"\0")


@fixed_bug("agent-26", alone=True)
def case():
    no_trimming = ("sink = 0;", f"if (size > 4 && size < {len(LARGE)}) return 0;")
    fleet = LabFleet(services=[changed_toy(0, no_trimming, max_request_bytes=len(LARGE)), "fresh"])
    fleet.confirm(bug(1))
    host, *_ = fleet.split()[1]
    assert hang_engine(host)
    wait_for(lambda: host.check(bug(1, slot=3)).get("reason") == "isolated")
    assert all(each(lambda _: host.check(LARGE, report=True).get("held"), range(500), threads=50))
    assert host.blocks(bug(1))
    say(f"{host.memory_megabytes():.0f} MiB")
    expect(host.memory_megabytes() < 1000, "the agent keeps only a part of them")
