"""The lab's catch-up scenarios miss their deadlines at 83 hosts to a core, as they do with 40,000 hosts.

It needs 24 idle cores and about ten minutes. Each of twelve datacenters is pinned to two cores of its own.
Trigger: `datacenter-10000-behind` and `power-cut-full-log`, unchanged, with 1,992 hosts.
Control: `no-faults` keeps every promise with the same hosts.
Expected failure: one of the two breaks `catch_up` or `deadline`, and neither breaks anything else.
"""

import json
import os

from rig.program import ROOT, WORK, spawn
from rig.verdict import expect, open_bug, say

DATACENTERS, CORES_EACH, HOSTS_PER_CORE = 12, 2, 83


def broken_promises(scenario):
    cores = sorted(os.sched_getaffinity(0))
    assert len(cores) >= DATACENTERS * CORES_EACH, "there are too few cores"
    words = ["lab", "run", ROOT / f"testing/scenarios/{scenario}.toml"]
    words += ["--hosts", DATACENTERS * CORES_EACH * HOSTS_PER_CORE]
    words += ["--machines", ",".join(f"127.0.0.{2 + place}" for place in range(DATACENTERS))]
    runs = []
    for place in range(DATACENTERS):
        pinned = ["taskset", "-c", ",".join(map(str, cores[place * CORES_EACH :][:CORES_EACH]))]
        runs.append(spawn(*words, "--place", place, "--out", WORK / f"{scenario}/{place}", prefix=pinned))
    codes = [run.wait() for run in runs]
    assert codes[0] in (0, 1), runs[0].said()
    promises = json.loads((WORK / f"{scenario}/0/result.json").read_text())["promises"]
    broken = {promise for promise, held in promises.items() if not held}
    say(scenario, "broke", broken or "nothing")
    return broken


@open_bug("crowded-1", alone=True, seconds_max=1800)
def case():
    assert not broken_promises("no-faults")
    broken = broken_promises("datacenter-10000-behind") | broken_promises("power-cut-full-log")
    assert broken <= {"catch_up", "deadline", "log_deadline"}
    expect(not broken, "both scenarios keep their deadlines")
