"""A host that is not at the roster's address does not come back from a lost `data`.

Trigger: it has moved, and its peers have forgotten its first address. Then every founder renews its keys, and the host
loses `data` again and starts at an address that the log does not have.
Control: before it has moved, it comes back.
Without the fix: it stays at `catching_up` both times.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import cordon, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug


def wipe(host, setting=""):
    host.stop()
    shutil.rmtree(host.data)
    host.config.write_text(setting + host.config.read_text())
    host.start()


def renew_keys(fleet):
    card = fleet.folder / "card"
    for host in fleet.hosts:
        card.write_text(cordon("keygen", "host", host.keys, "--renew"))
        host.restart()
        fleet.command("host", "update", host.name, "--card", card, "--force")
        fleet.settle()
    wait_for(lambda: not any(list(host.keys.glob("identity-*")) for host in fleet.hosts))


@fixed_bug("core-17", "core-19")
def case():
    fleet = FoundedFleet(hosts=7)
    host = fleet.split()[1][0]
    fleet.confirm(bug(1))
    wipe(host)
    fleet.settle()

    fleet.command("host", "update", host.name, "--address", f"{fleet.ip}:7500")
    for eligible in "false", "true", "false", "true", "false":
        fleet.command("host", "update", host.name, "--eligible", eligible, "--force")
    fleet.settle()
    wait_for(lambda: ":7500" in (host.keys / "peers").read_text())
    wipe(host)
    expect(eventually(host.is_ready), "the host listens where the log last put it")

    renew_keys(fleet)
    wipe(host, 'listen = "127.9.0.1:7500"\n')
    expect(eventually(host.is_ready), "peers that the roster does not know answer it at another address")
