"""`cordon status` does not list an unfinished rollback, and calls its servers protected while they pass an exploit.

Trigger: version 1 was the newest and is retired. The rollback to it fails, since the ordinary hosts are down.
Control: an upgrade to version 3 fails in the same way, and is a gap. A finished rollback stops the exploit.
Before the fix: the status says `protected`, with no gap, while a server of version 1 serves the exploit.
"""

from rig.fleet import FoundedFleet
from rig.host import Host
from rig.program import each, wait_for
from rig.verdict import expect, fixed_bug
from rig.versions import app, linked_server, overrun, sign


@fixed_bug("tools-130")
def case():
    versions = [app(number, renamed="A") for number in range(4)]
    fleet = FoundedFleet(hosts=7, service=versions[0])
    members, ordinary = fleet.split()
    for version in versions[1:3]:
        fleet.command("upgrade", version)
    fleet.command("retire", "app", "--older")
    fleet.settle()
    sign(fleet, overrun("A"))
    linked_server(members[0], versions[2], detect="always")

    def fail_to_upgrade(version):
        each(Host.stop, ordinary)
        assert "no ordinary host is ready" in fleet.attempt("upgrade", version).stderr
        each(Host.start, ordinary)
        fleet.settle()

    def settled_status():
        status = fleet.query("status")
        return status["healthy"] and all("unfinished" in gap for gap in status["gaps"]) and status

    fail_to_upgrade(versions[1])
    server = linked_server(members[1], versions[1])
    status, passes = wait_for(settled_status), server.serves(overrun("A"))

    fleet.command("upgrade", versions[1])
    wait_for(lambda: not server.serves(overrun("A")))
    fail_to_upgrade(versions[3])
    assert wait_for(settled_status)["gaps"]
    expect(not (status["protected"] and passes), "a fleet that passes a signed exploit is not called protected")
