"""A detector's report is thrown away if its build was retired while its agent was down.

Trigger: meanwhile an upgrade renames the bug, and `cordon retire --older` succeeds.
Control: the same, with no retirement.
Before the fix: the bug gets no signature, although the transcript trips it on the new build.
"""

import shutil

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import app, linked_server, overrun


def returned_host(old, new, is_retired):
    fleet = LabFleet(services=[old])
    host = fleet.split()[1][0]
    detector = linked_server(host, old, detect="always")
    wait_for(lambda: host.status()["servers"][0]["detector"])
    host.kill()
    assert not detector.serves(overrun("A"))
    fleet.command("upgrade", new)
    if is_retired:
        fleet.command("retire", "app", "--older")
    # With no log, it cannot take the report before it hears of the retirement.
    shutil.rmtree(host.data)
    host.start()
    fleet.settle()
    return host


@fixed_bug("record-132")
def case():
    old, new = app(0), app(1, renamed="A")
    control = returned_host(old, new, is_retired=False)
    wait_for(lambda: control.blocks(overrun("A")))
    host = returned_host(old, new, is_retired=True)
    wait_for(lambda: '"unreproduced"' in host.said() or host.blocks(overrun("A")))
    expect(eventually(lambda: host.blocks(overrun("A"))), "the attack gets a signature on the new build")
