"""`cordon host update` brings back a key that was just replaced.

Trigger: with a threshold of two, `host update --card` and `host update --eligible false` are both drafted, and are then
approved in that order.
Control: if the second is drafted after the first was approved, members answer the new key and not the old one.
Before the fix: members answer the old key again.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK, cordon, summary, wait_for
from rig.verdict import expect, fixed_bug, say
from rig.wire import ask_as, identity, secret

RECOVERY_QUERY, PRESENT = b"\3\1", b"\4\1"


def keys_that_work(fleet, host, drafts_early):
    """Whether a member answers the host's old key, and its new one."""

    def works(key):
        return bool(ask_as(host, fleet.split()[0][0], RECOVERY_QUERY, PRESENT, key))

    host.kill()
    old = identity(host)
    wait_for(lambda: works(old))
    (WORK / "card").write_text(cordon("keygen", "host", host.keys, "--renew"))
    renewal = fleet.draft("host", "update", host.name, "--card", WORK / "card")
    demotion = "host", "update", host.name, "--eligible", "false"
    early = fleet.draft(*demotion) if drafts_early else None
    fleet.command("approve", renewal, by="bob")
    say(summary(fleet.attempt("approve", early or fleet.draft(*demotion), by="bob")))
    fleet.settle()
    new = secret(host.keys / "identity-1.key")
    return wait_for(lambda: any(answers := (works(old), works(new))) and answers)


@fixed_bug("operator-13")
def case():
    fleet = FoundedFleet(hosts=10)
    fleet.add_bob()
    first, second, *_ = fleet.split()[1]
    assert keys_that_work(fleet, first, drafts_early=False) == (False, True)
    old_works, _ = keys_that_work(fleet, second, drafts_early=True)
    expect(not old_works, "a replaced key stays replaced")
