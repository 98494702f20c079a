"""The lab's `thirty-bugs` misses its deadlines when 2,000 hosts share 24 cores.

It needs 24 idle cores and about three minutes.
Trigger: `thirty-bugs`, unchanged, with 2,000 hosts.
Control: `bench`, in which the bugs come one at a time, keeps every promise with the same hosts and cores.
Expected failure: it breaks a deadline, or leaves a request unanswered, but no promise of safety.
"""

import json
import os

from rig.program import ROOT, WORK, spawn
from rig.verdict import expect, open_bug, say

HOSTS, CORES = 2000, 24


def broken_promises(scenario):
    cores = sorted(os.sched_getaffinity(0))[:CORES]
    assert len(cores) == CORES, "there are too few cores"
    file, out = ROOT / f"testing/scenarios/{scenario}.toml", WORK / scenario
    pinned = ["taskset", "-c", ",".join(map(str, cores))]
    run = spawn("lab", "run", file, "--hosts", HOSTS, "--out", out, prefix=pinned)
    assert run.wait() in (0, 1), run.said()
    say(scenario, *run.said().splitlines()[-2:])
    result = json.loads((out / "result.json").read_text())
    assert "deadline" not in result["untested"], "no outbreak had a deadline"
    # This promise also breaks if a host dies or a detection is lost, and neither is expected.
    refusals = result["breaches"].get("explicit_busy", {}).get("first", [])
    assert all("got no answer" in words for words in refusals), refusals
    return {promise for promise, held in result["promises"].items() if not held}


@open_bug("outside-23", alone=True, seconds_max=600)
def case():
    assert not broken_promises("bench")
    broken = broken_promises("thirty-bugs")
    assert broken <= {"deadline", "log_deadline", "catch_up", "explicit_busy"}
    expect(not broken, "thirty bugs at once keep their deadlines")
