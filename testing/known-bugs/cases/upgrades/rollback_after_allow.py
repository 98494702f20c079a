"""After `cordon allow`, a rollback loses an entry's override, its observation and its revocation.

Trigger: two bugs are revoked and allowed on one build, and signed under other names on the next. The old evidence of
the second trips nothing there, so no upgrade can link its names.
Control: before the rollback, only the third host blocks them.
Before the fix: every host blocks them afterwards, even once they are revoked.
"""

from rig.fleet import FoundedFleet
from rig.program import cordon, each
from rig.verdict import eventually, expect, fixed_bug
from rig.versions import app, linked_server, overrun, sign, with_approvals


@fixed_bug("tools-12")
def case():
    old, new = each(lambda it: app(*it), [(0,), (1, "AB", 20)])
    fleet, requests = FoundedFleet(hosts=7, service=old), [overrun(bug, 22) for bug in "AB"]
    overriding, observing, *_ = hosts = fleet.hosts[:3]
    for request in requests[0], overrun("B"):
        fleet.command("revoke", entry := sign(fleet, request))
        fleet.command("allow", entry)

    def move_to(build):
        fleet.command("upgrade", build)
        with_approvals(fleet, "retire", "app", "--older")

    def blocking():
        return [[host.blocks(request) for host in hosts] for request in requests]

    move_to(new)
    entries = [sign(fleet, request) for request in requests]
    cordon("override", "--config", overriding.config, "--entry", entries[0], "--entry", entries[1])
    for entry in entries:
        with_approvals(fleet, "observe", "app", "on", "--entry", entry, "--host", observing.name)
    assert blocking() == [[False, False, True]] * 2
    move_to(old)
    expect(blocking() == [[False, False, True]] * 2, "an override and an observation follow a rollback")
    servers = [linked_server(overriding, build) for build in (old, new)]
    is_lifted = eventually(lambda: all(it.serves(request) for it in servers for request in requests))
    expect(is_lifted, "the override holds in the servers of both builds")
    for entry in entries:
        with_approvals(fleet, "revoke", entry)
    expect(blocking() == [[False] * 3] * 2, "so does a revocation")
