"""`cordon init` lets founders join before the operator's own files are safe from a power cut.

Trigger: any founding.
Control: strace sees the sync of the operator's key.
Before the fix: it sees none of the roster, of `operator.toml` or of their folder.
"""

import re

from rig.fleet import Fleet, FoundedFleet, founding_token
from rig.program import WORK, attempt, each, spawn
from rig.services import toy
from rig.verdict import expect, fixed_bug


@fixed_bug("operator-33", needs=["strace"])
def case():
    fleet = Fleet()
    words = ["--operator", "alice", "--dir", fleet.folder, "--listen", f"{fleet.ip}:7399", "--committee", 4]
    strace = ["strace", "-qfy", "-o", WORK / "syncs", "-e", "trace=fsync,fdatasync,/rename"]
    init = spawn("init", *words, "--datacenter", "home=8", "--service", toy(), prefix=strace)
    token = founding_token(init, fleet.folder)
    each(lambda number: attempt(*FoundedFleet.join_words(fleet, number), input=token), range(8))
    assert init.wait() == 0, init.said()
    calls = (WORK / "syncs").read_text()
    synced = re.findall(r"sync\(\d+<([^>]*)>", calls)
    synced += [new for old, new in re.findall(r'rename.*"(.*)".*"(.*)"', calls) if old in synced]
    assert any("alice.key" in path for path in synced)
    for name in "roster", "operator.toml":
        expect(any(name in path for path in synced), f"{name} is synced")
    expect(str(fleet.folder) in synced, "their folder is synced")
