"""While an agent's engine is stuck, one call for its status stops its checks.

Trigger: the engine's thread is held during a turn. A monitor then asks for the status, the metrics and the log.
Control: before those calls, the guard still blocks a confirmed attack. None of the calls is answered.
Before the fix: no check is answered either.
"""

import resource

from rig.engine import hang_engine
from rig.fleet import LabFleet
from rig.program import each, wait_for
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug

VIEWS = ["/v1/status", "/metrics", "/v1/log", "/v1/confirmed"]


@fixed_bug("agent-29")
def case():
    fleet = LabFleet(services=[toy(), "fresh"])
    fleet.confirm(bug(1))
    host, *_ = fleet.split()[1]
    host.restart(api_threads=1)
    assert hang_engine(host)
    wait_for(lambda: host.check(bug(1, slot=3)).get("reason") == "isolated")
    wait_for(lambda: host.check(bug(1)).get("entry"))
    # The API may now have 20 connections, which the calls that are given up must not keep.
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (80, 80))
    wait_for(lambda: not any(each(lambda path: host.call(path, timeout=0.5)[0], VIEWS * 10, threads=40)))
    expect(eventually(lambda: host.check(bug(1), timeout=5).get("entry")), "the guard still blocks the attack")
