"""While the key folder cannot be read, one call for a reload stops an agent's checks.

Trigger: a read of the override file, here a pipe, hangs as on a frozen disk.
Control: before the call, the guard blocks a confirmed attack. The call is answered once the read ends.
Before the fix: no check is answered meanwhile.
"""

import os

from rig.fleet import LabFleet
from rig.program import background, wait_for
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("agent-33")
def case():
    fleet = LabFleet(services=[toy()])
    fleet.confirm(bug(1))
    host, answers = fleet.split()[1][0], []
    host.restart(api_threads=1)
    wait_for(lambda: host.check(bug(1), timeout=5).get("entry"))
    os.mkfifo(host.keys / "override.toml")
    background(lambda: answers.append(host.call("/v1/reload", b"", timeout=None)[0]))
    with open(host.keys / "override.toml", "wb"):
        expect(eventually(lambda: host.check(bug(1), timeout=5).get("entry")), "the guard still blocks the attack")
    assert wait_for(lambda: answers) == [200]
