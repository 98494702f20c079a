"""A host that hears f+1 members and no quorum says that it is ready, and gives an exploit a plain `allow`.

It cannot tell that from an island, beyond which the exploit is confirmed. The simulator's `island.rs` has the traitors.
Trigger: two members of four are stopped.
Control: a signature is still enforced, and a legitimate request is still allowed, also by a service with no signature.
A detection that needs no committee gets its usual answer.
Before the fix: the host stayed ready, and vouched for the exploits.
"""

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug

HARMLESS = bug(1, slot=3)


@fixed_bug("network-43")
def case():
    fleet = LabFleet(hosts=8, committee=4, services=["fresh", toy()])
    members, (host, *_) = fleet.split()
    wait_for(lambda: host.detect(bug(1), "toy")[0] == 200)
    for member in members[:2]:
        member.stop()
    expect(eventually(lambda: host.status().get("not_ready_because") == "no_quorum"), "the host says so")
    wait_for(lambda: host.blocks(bug(1), "toy"))
    for service in "fresh", "toy":
        assert host.verdict(HARMLESS, service) == {"verdict": "allow"}
        expect(host.check(bug(2), service)["verdict"] == "unchecked", "it vouches for no request that trips a fault")
        assert host.detect(HARMLESS, service)[0] == 422
    assert host.detect(bug(1), "toy")[0] == 200
    assert host.detect(HARMLESS, "unknown")[0] == 404
    members[0].start()
    wait_for(host.is_ready)
