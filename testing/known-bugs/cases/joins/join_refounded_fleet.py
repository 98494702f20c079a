"""`cordon join` says that a host has joined a new fleet, which has never heard of it.

Trigger: the operator founds a new fleet with the key of the old one, and the hosts keep their folders.
Control: if the new fleet's operator has a new key, the command fails.
Without the fix: it exits with 0 for every host, and the new fleet is never founded.
"""

import shutil

from rig.fleet import FoundedFleet, founding_token
from rig.program import WORK, each, spawn, summary
from rig.verdict import eventually, expect, fixed_bug, say


def claims_falsely(old, name, port, keeps_key):
    folder = WORK / name
    folder.mkdir()
    if keeps_key:
        shutil.copy(old.folder / "alice.key", folder)
    words = "--operator", "alice", "--dir", folder, "--listen", f"{old.ip}:{port}", "--committee", 4
    token = founding_token(spawn("init", *words, "--datacenter", "home=6"), folder)
    joins = each(lambda number: old.join(token, number, "--timeout", "10s"), range(6))
    say(summary(joins[0]))
    return any(join.returncode == 0 for join in joins) and not eventually((folder / "roster").exists)


@fixed_bug("operator-23")
def case():
    old = FoundedFleet(hosts=6)
    old.stop()
    assert not claims_falsely(old, "new-key", 7300, keeps_key=False)
    expect(not claims_falsely(old, "same-key", 7301, keeps_key=True), "no host claims to have joined a fleet in vain")
