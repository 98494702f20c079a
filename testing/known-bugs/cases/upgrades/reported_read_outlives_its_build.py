"""A detector's report of a faulting read is thrown away if its build was retired while its agent was down.

Trigger: meanwhile an upgrade renames the bug, and `cordon retire --older` succeeds.
Control: the same, with no retirement.
Before the fix: the bug gets no signature, although the transcript trips it on the new build.
"""

import shutil

from rig.fleet import LabFleet
from rig.program import WORK, wait_for
from rig.servers import command_server
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import linked_server

SOURCE = """
__attribute__((noinline)) void show%(version)d(int size) {
    char *volatile field = calloc(1, 16), copy[64];
    sink = *(volatile char *)memcpy(copy, field, size & 63);
}
static void do_SHOW(char *s) { show%(version)d(atoi(s)); }
"""
ATTACK = b"SHOW 48"


def build(version):
    return command_server("app", SOURCE % {"version": version}).rename(WORK / f"app{version}")


def returned_host(old, new, is_retired):
    fleet = LabFleet(services=[old])
    host = fleet.split()[1][0]
    detector = linked_server(host, old, detect="always")
    wait_for(lambda: host.status()["servers"][0]["detector"])
    host.kill()
    detector.serves(ATTACK)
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
    old, new = build(0), build(1)
    control = returned_host(old, new, is_retired=False)
    wait_for(lambda: control.blocks(ATTACK))
    host = returned_host(old, new, is_retired=True)
    wait_for(lambda: '"unreproduced"' in host.said() or host.blocks(ATTACK))
    expect(eventually(lambda: host.blocks(ATTACK)), "the attack gets a signature on the new build")
