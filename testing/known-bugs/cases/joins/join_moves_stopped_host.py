"""`cordon join` checks a move in the host's own log even while the agent is down.

Trigger: a stopped host moves to another address, and back, with one token. Another moves after losing its `data`.
Control: the fleet lists each host at the address that it asked for.
Before the fix: the host's own log was never read, so it still had the old address.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.program import summary, wait_for
from rig.verdict import expect, fixed_bug


def move(fleet, token, host, address):
    done = fleet.join(token, int(host.name[1:]), address=address)
    assert done.returncode == 0, summary(done)
    assert {it["name"]: it["address"] for it in fleet.query("host", "list")}[host.name] == address


@fixed_bug("operator-20")
def case():
    fleet = FoundedFleet()
    (member, *_), (ordinary, *_) = fleet.split()
    token = fleet.command("token", "create", "--datacenter", "home", "--uses", 9).strip()
    ordinary.kill()
    for address in "127.9.9.9:7500", "%s:%d" % ordinary.address, "127.9.9.9:7501":
        move(fleet, token, ordinary, address)
    member.kill()
    shutil.rmtree(member.home / "data")
    move(fleet, token, member, "127.9.9.8:7500")
    fleet.stop()
    ordinary.start()
    expect(wait_for(ordinary.status).get("address") == "127.9.9.9:7501", "the host's own log has the move")
