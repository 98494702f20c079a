"""An outbreak is late just after every member has come back with an empty disk.

It needs 32 idle cores. The miss is small, so a fast machine may not show it.
Trigger: the lab's `disks/committee-wiped`, unchanged, with 2,000 hosts.
Control: the scenario keeps every promise but its deadlines.
Expected failure: it breaks a deadline.
"""

import json

from rig.program import ROOT, WORK, spawn
from rig.verdict import expect, open_bug, say


@open_bug("outside-28", alone=True)
def case():
    scenario, out = ROOT / "testing/scenarios/disks/committee-wiped.toml", WORK / "wiped"
    run = spawn("lab", "run", scenario, "--hosts", 2000, "--out", out)
    assert run.wait() in (0, 1), run.said()
    say(*run.said().splitlines()[-2:])
    result = json.loads((out / "result.json").read_text())
    assert "deadline" not in result["untested"], "no outbreak had a deadline"
    broken = {promise for promise, held in result["promises"].items() if not held}
    assert broken <= {"deadline", "log_deadline"}
    expect(not broken, "outbreaks are in time once the committee is back")
