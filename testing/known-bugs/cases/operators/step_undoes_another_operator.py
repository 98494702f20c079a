"""A command of several steps undoes what another operator has done between two of them, and both exit with 0.

Trigger: one host observes two new signatures. `observe on --new` for more hosts first names the observers of each.
It is held up after the first, because its output is a full pipe. Meanwhile `observe off --entry` enforces the second.
Control: that host still observes the first, and both hosts observe the next signature.
Before the fix: the held command observes the second signature again.
"""

import fcntl
import os
import subprocess

from rig.fleet import FoundedFleet
from rig.program import CORDON, PATIENCE, wait_for
from rig.services import bug, toy
from rig.verdict import expect, fixed_bug
from rig.versions import sign


@fixed_bug("tools-480")
def case():
    fleet = FoundedFleet(hosts=7, service=toy(bugs=4))
    first, second = fleet.hosts[:2]
    widen = ["observe", "toy", "on", "--new", "--host", first.name]
    fleet.command(*widen)
    entries = {sign(fleet, bug(number)): bug(number) for number in (1, 2)}

    output, pipe = os.pipe()
    os.write(pipe, b" " * fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ))
    held = subprocess.Popen([CORDON, *widen, "--host", second.name, "--config", fleet.config], stdout=pipe)
    os.close(pipe)
    pin = wait_for(lambda: [it for it in fleet.query("log")["entries"] if it["kind"] == "observe_entry"])[0]
    (pinned,) = (it for it in entries if f"entry {it}," in pin["summary"] or f"entry {it} " in pin["summary"])
    (enforced,) = entries.keys() - {pinned}
    fleet.command("observe", "toy", "off", "--entry", enforced)
    with open(output, "rb") as printed:
        printed.read()
    assert held.wait(PATIENCE) == 0

    sign(fleet, bug(3))
    assert "would_block" in first.verdict(entries[pinned])
    assert all("would_block" in host.verdict(bug(3)) for host in (first, second))
    expect(first.verdict(entries[enforced])["verdict"] == "block", "the other operator's `off --entry` holds")
