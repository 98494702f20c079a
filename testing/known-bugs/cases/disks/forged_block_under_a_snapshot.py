"""A host starts on a forged block that its snapshot covers, and shows it as part of the log.

Trigger: someone with `disk.key` makes an old block name another bug.
Control: the host starts on the true store, and blocks only the true bug.
Before the fix: its verdicts stay right, but `/v1/log` names the other bug.
"""

import store
from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug


def names(entries):
    return [bytes.fromhex(entry["bug"]) for entry in entries if entry["kind"] == "signature"]


@fixed_bug("W9")
def case():
    fleet = FoundedFleet()
    other = FoundedFleet(service=fleet.service)
    other.confirm(bug(2))
    (false,) = names(other.hosts[0].log())
    other.stop()
    index, host = fleet.confirm(bug(1)), fleet.split()[1][-1]
    (true,) = names(host.log())
    snapshot, file = host.data / "snapshot", host.data / "store"
    while not snapshot.exists():
        fleet.command("token", "create", "--datacenter", "home")
    fleet.settle()
    host.restart()
    assert host.verdict(bug(1)).get("entry") == index and host.verdict(bug(2))["verdict"] != "block"
    host.stop()

    secret, forged = bytes.fromhex((host.keys / "disk.key").read_text()), bytearray(file.read_bytes())
    at, block = next(it for it in store.records(bytes(forged), secret) if it[1][0] == store.BLOCK and true in it[1])
    block = block.replace(true, false)
    forged[at + 8 : at + store.HEAD + len(block)] = store.check(block, secret) + block
    file.write_bytes(forged)
    host.start()
    wait_for(lambda: host.is_ready() or not host.is_alive())
    if host.is_alive():
        assert host.verdict(bug(1)).get("entry") == index and host.verdict(bug(2))["verdict"] != "block"
    expect(false not in names(host.log()), "the log does not show the forged signature")
    expect(not host.is_alive() and "forged" in host.said(), "the host refuses to start")
