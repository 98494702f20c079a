"""Requests that trip a fault with no signature yet: "Asking the guard" in docs/signatures.md."""

import asyncio
from collections import Counter

import inputs

from aimed.trial import MIXED_INPUTS

FLEET, CHECKS = {"hosts": 8}, MIXED_INPUTS
HELD_AT_ONCE, NO_BACKLOG = 256, 3


async def hold(t, host, bug, before=b"", after=b""):
    """Sends the guard a new attack. It may be blocked or left unchecked, but never plainly allowed."""
    t.fleet.note("detecting", host=host, bug=bug)
    attack = before + inputs.attack(t.rng, bug, True) + after
    reply = await t.verdict(lambda: t.fleet.post(host, "check", "fresh", bug, attack))
    plainly_allowed = reply.get("verdict") == "allow"
    t.expect("new_fault_is_not_allowed", not plainly_allowed, f"host {host} answered {bug} with {reply}")
    return reply


async def new_fault(t):
    """The guard's own report protects every host, whether the guard is a member's or an ordinary host's."""
    await t.certify()
    for host in t.members()[0], t.outsiders()[0]:
        reply = await hold(t, host, bug := t.new_bug())
        t.expect("new_fault_is_held", reply.get("held"), f"host {host} answered {reply}")
        await t.everywhere(bug)


async def hidden_fault(t):
    """A new fault stands behind a revoked one, before a loop that uses up the budget, or in a request too large to report."""
    (revoked, entry), host = await t.certify(), t.outsiders()[0]
    await t.must("revoke", entry, bug=revoked)
    await t.until("the revocation arrives", lambda: t.fleet.status[host]["height"] > entry)
    for around in {"before": inputs.attack(t.rng, revoked, False)}, {"after": inputs.COSTLY}:
        await hold(t, host, bug := t.new_bug(), **around)
        await t.everywhere(bug)
    await hold(t, host, t.new_bug(), before=bytes(70_000))
    attack = inputs.attack(t.rng, revoked, False)
    reply = await t.verdict(lambda: t.fleet.request(host, "/v1/services/fresh/check", attack))
    t.expect("revoked_is_not_held", reply == {"verdict": "allow"}, f"the guard answered {reply}")


async def many_faults(t):
    """A detector hands in an input that trips 300 bugs, and its host loses power. Each bug must reach the log."""
    host, bugs = t.outsiders()[0], [t.new_bug() for _ in range(300)]
    await t.until("the log has all that is confirmed", t.fleet.all_ordered)
    height, attack = t.fleet.newest()["height"], b"".join(inputs.attack(t.rng, bug, True) for bug in bugs)
    async with t.no_quorum():
        answer = await t.fleet.request(host, "/v1/services/fresh/detections", attack)
        t.expect("complete", answer["reply"].get("kept", False), f"the input got {answer}")
        await t.restart([host], "unsynced")
    await t.until("300 bugs are certified", lambda: t.fleet.newest()["height"] >= height + len(bugs))


async def only_looking(t):
    """With `report=false`, nothing is reported."""
    await t.load.probe(host := t.outsiders()[0], bug := t.new_bug())
    await t.certify(host=host)
    reply = await t.verdict(lambda: t.load.probe(host, bug))
    t.expect("looking_reports_nothing", reply == {"verdict": "allow"}, f"the guard answered {reply}")


async def full_and_paused(t):
    """More requests than can be held arrive while nothing can be confirmed. Each report that was made goes ahead.

    A host with a backlog may refuse further reports, and no reply says so. So only the first few are not sent again.
    """
    host, first = t.outsiders()[0], [t.new_bug() for _ in range(NO_BACKLOG)]
    bugs = [t.new_bug() for _ in range(HELD_AT_ONCE + 100)]
    await t.until("the log has all that is confirmed", t.fleet.all_ordered)
    async with t.no_quorum():
        early = await asyncio.gather(*(hold(t, host, bug) for bug in first))
        t.expect("new_fault_is_held", all(reply.get("held") for reply in early), f"host {host} answered {early}")
        holding = asyncio.gather(*(hold(t, host, bug) for bug in bugs))
        for _ in range(20):
            reply = await t.verdict(lambda: t.fleet.post(host, "check", "fresh", None, inputs.harmless(t.rng)))
            t.expect("legitimate_is_served", reply == {"verdict": "allow"}, f"the guard answered {reply}")
        replies = await holding
    t.expect("nothing_without_quorum", all(r.get("verdict") != "block" for r in replies), "a new bug was blocked")
    held = sum("held" in reply for reply in replies)
    t.expect("limit_is_as_documented", held >= HELD_AT_ONCE, f"only {held} requests were held")
    await t.ordered(first)
    for at in range(0, len(bugs), 32):
        await asyncio.gather(*(t.report(host, bug) for bug in bugs[at : at + 32]))
    await t.ordered(bugs)


async def held_through_faults(t):
    """The power goes, the committee rotates, or the guard's own host loses its disk, while requests are held."""
    outcomes = Counter()
    for fault in [t.power_cut, lambda: t.must("rotate"), lambda: t.restart([host], "empty")] * (1 if t.quick else 8):
        # To take disks away faster than members copy the evidence would go beyond f.
        await asyncio.gather(*map(t.copied, t.members()))
        host = t.rng.choice(t.outsiders())

        async def soon():
            await asyncio.sleep(t.rng.uniform(0, 0.3))
            return await hold(t, host, t.new_bug())

        holding = asyncio.gather(*(soon() for _ in range(20)))
        await asyncio.sleep(t.rng.uniform(0, 0.2))
        await fault()
        outcomes.update(reply.get("verdict") or reply.get("status") or "host down" for reply in await holding)
        await t.all_current()
        await t.until("a handover ends", lambda: not t.fleet.newest()["nominees"])
    t.covered(str(dict(outcomes)))


QUICK = [new_fault, hidden_fault, only_looking, full_and_paused, held_through_faults]
STEPS = [many_faults, *QUICK]
