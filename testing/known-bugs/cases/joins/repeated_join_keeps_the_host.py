"""A repeated `cordon join` drops a setting, or calls a healthy host removed. Two tokens spell one datacenter two ways.

Trigger: `listen` is added to agent.toml, and root renews the keys of a host whose files are another user's.
Control: the same join succeeds before the renewal.
Before the fix: the setting is gone, the agent could not read its new key, and the join advises emptying the folder.
"""

import os

from rig.fleet import FoundedFleet
from rig.program import WORK, cordon
from rig.verdict import expect, fixed_bug

NOBODY = 65534


@fixed_bug("tools-16", "tools-30", "tools-38", "tools-39")
def case():
    fleet = FoundedFleet(hosts=7)
    token = fleet.command("token", "create", "--datacenter", "central")
    misspelt = fleet.attempt("token", "create", "--datacenter", "Central")
    expect("spell them alike" in misspelt.stderr, "a live token fixes its datacenter's spelling")

    assert fleet.join(token, 7).returncode == 0
    host = fleet.start_host(7)
    host.restart(listen="0.0.0.0:7407")
    assert fleet.join(token, 7).returncode == 0
    expect("0.0.0.0:7407" in host.config.read_text(), "`listen` is kept")

    os.chown(host.keys / "identity.key", NOBODY, NOBODY)
    (WORK / "card").write_text(cordon("keygen", "host", host.keys, "--renew"))
    expect((host.keys / "identity-1.key").stat().st_uid == NOBODY, "the new key has the old one's owner")
    host.stop()
    fleet.command("host", "update", host.name, "--card", WORK / "card")
    expect(fleet.join(token, 7).returncode == 0, "a host with two identities is still enrolled")
