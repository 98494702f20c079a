"""One of the four members lies about confirmations, votes and runs of blocks: sections 7 and 9 of docs/safety.md."""

import asyncio
from contextlib import asynccontextmanager
from functools import cache

import inputs
from blocks import COVERED, CUMULATIVE, ORDINARY, read_block
from certificates import MESSAGE, encoded, read_certificate
from codec import H, Reader, cumulative_precommit, listed, number
from faults import Episode
from steps import PATIENCE
from tap import Drop

from aimed.member import CANDIDATE, PROOF, Member
from aimed.trial import FIXED_FLEET, RELAYED

FLEET, CHECKS = {"hosts": 10, "traitors": 1, "relayed": True, "round_trip_ms": 20}, FIXED_FLEET + RELAYED


@cache
def traitor(t):
    return Member(t, t.traitors[0])


async def next_confirmation(t, *signatures):
    """What the members would seal next, if they held these signatures."""
    newest = max([(await t.link(member).newest_certificate())[1] for member in t.members()])
    return 0, newest + 1, t.fleet.newest()["certificates"], tuple(sorted(signatures))


async def at_rest(t):
    await t.certify()
    await t.until("the log has all that is confirmed", t.fleet.all_ordered)


@asynccontextmanager
async def needing_the_traitor(t):
    """Cuts a correct member off, so that every quorum needs the traitor. Gives the other two."""
    away, *others = t.rng.sample(t.members(), 3)
    async with t.harming(Episode("cut", "one"), [away]):
        yield others


async def sealed(t, members, confirmation):
    """Asks until a quorum has sealed it, and returns its certificate.

    A member that gets the certificate from another before it is asked sends the traitor no seal, so the relay's counts too.
    """
    for _ in range(10 * PATIENCE):
        traitor(t).confirm(members, confirmation)
        await asyncio.sleep(0.1)
        if certificate := traitor(t).certificate(confirmation):
            return certificate
        for raw in t.network.certificates():
            if (seen := read_certificate(Reader(raw)))[:4] == confirmation:
                return MESSAGE + encoded(seen)


async def rival_certificates(t):
    """Hosts get a certificate first whose rival, with the same number, has one more signature. All must get that too."""
    own = traitor(t)
    for fault in [None, t.power_cut] + [lambda: t.restart(members, "unsynced"), None] * (0 if t.quick else 4):
        await at_rest(t)
        (first, x, x_input), (second, y, y_input) = await own.true_bug(), await own.true_bug()
        shorter, longer = await next_confirmation(t, x), await next_confirmation(t, x, y)
        with t.dropping(Drop.VOTES, victims := t.outsiders()):
            async with needing_the_traitor(t) as members, t.harming(Episode("deaf", "outsiders"), victims):
                own.send(members, CANDIDATE + own.hold(x, x_input))
                made = await t.comes(lambda: own.certificate(shorter), PATIENCE)
                own.send(members, CANDIDATE + own.hold(y, y_input))
                rivals = made and await sealed(t, members, longer)
                t.expect("complete", rivals, "the traitor could not make rival certificates")
                if rivals:
                    # The relay records the certificate and drops it, so it also goes around the relay.
                    own.send(victims, own.certificate(shorter))
                    await asyncio.sleep(0.2)
                    own.send(victims, own.certificate(shorter), recorded=False)
                    await t.answer(victims[0], first, "verdict")
                t.network.drop(Drop.VOTES)
                if fault:
                    await fault()
            await t.everywhere(first)
            await t.everywhere(second)
        await t.ordered([first, second])


async def false_candidates(t):
    """No correct member seals, or votes for, a signature whose input or reports are wrong."""
    own, liars = traitor(t), list(t.plan.liars)
    await at_rest(t)
    _, _, other_input = await own.true_bug()
    lies = {
        "a harmless input": lambda data: (inputs.harmless(t.rng), None),
        "another bug's input": lambda data: (other_input, None),
        "an input that is over budget first": lambda data: (inputs.COSTLY + data, None),
        "f reports": lambda data: (data, liars[:1]),
        "one host's report twice": lambda data: (data, liars[:1] * 2),
        "a member's report": lambda data: (data, [own.host, liars[0]]),
    }
    for lie, make in lies.items():
        bug, signature, data = await own.true_bug()
        own.hold(signature, *make(data))
        confirmation, entry = await next_confirmation(t, signature), b"\0" + signature
        for _ in range(5):
            own.confirm(t.members(), confirmation)
            own.send(t.members(), PROOF + entry + b"\0" + own.candidates[signature])
            for round in range(5):
                own.vote(t.members(), confirmation[2] + 1, round, 0, [entry], head_after(t, [entry]))
            await asyncio.sleep(0.1)
        await t.certify()
        sealers = {member for key, seals in own.seals.items() if signature in key[3] for member in seals} - {own.host}
        t.expect("members_verify_first", not sealers, f"members {sealers} sealed a signature with {lie}")
        t.expect("members_verify_first", signature not in own.voted_for, f"a member voted for a signature with {lie}")
        # The lie must not have discredited the true signature.
        await t.certify(bug)


def head_after(t, batch, status=None):
    status = status or t.fleet.newest()
    head = bytes.fromhex(status["head"])
    for index, entry in enumerate(batch, status["height"] + 1):
        head = H("block" if index == status["height"] + 1 else "entry", head, number(index), entry)
    return head


async def false_cumulative_seals(t):
    """Every quorum holds the traitor's true precommit, with a cumulative seal that is true, false or missing."""
    own = traitor(t)
    for kind in ["true", "noise", "another round", "missing"] * (1 if t.quick else 3):
        await at_rest(t)
        status = t.fleet.newest()

        def echo(member, height, round, phase, batch):
            head = head_after(t, batch, status)
            seal = own.seal(cumulative_precommit(0, height, round + (kind == "another round"), head))
            seal = {"noise": t.rng.randbytes(64), "missing": None}.get(kind, seal)
            if height == status["certificates"] + 1:
                own.vote([member], height, round, phase, batch, head, seal if phase else None)

        async with needing_the_traitor(t) as members:
            own.on_vote = echo
            await t.report(t.outsiders()[0], bug := t.new_bug())
            decided = await t.comes(lambda: t.fleet.newest()["height"] > status["height"], PATIENCE)
            t.expect("complete", decided, "the members did not count the traitor's votes")
            own.on_vote = None
        await t.answer(members[0], bug, "entry")
        kinds = [raw[0] async for _, raw in t.link(members[0]).pull(status["certificates"] + 1)]
        t.covered(f"with a seal that is {kind}, the block is of kind {kinds[0]}")


async def forged_runs(t):
    """A host that is behind is offered true certificates around blocks that they do not cover."""
    own, victim = traitor(t), t.outsiders()[0]
    await at_rest(t)
    status, false = t.fleet.status[victim], [b"\0" + (await own.true_bug())[1]]
    async with t.harming(Episode("cut", "one"), [victim]):
        for _ in range(3):
            await t.report(t.outsiders()[1], bug := t.new_bug())
            await t.answer(t.members()[0], bug, "entry")
        page = [raw async for _, raw in t.link(t.members()[0]).pull(status["certificates"] + 1)]
        last, covered = read_block(Reader(page[-1])), number(COVERED) + listed(false) + bytes(3)
        quorum = number(last.round) + number(last.signers) + listed(last.seals)
        pages = [[covered], [covered, *page[1:]], [covered, *page], [*page[:-1], number(ORDINARY) + page[-1][1:]]]
        pages += [[*page[:-1], number(CUMULATIVE) + listed(false) + quorum], page[:-1], [*page, covered], page[1:]]
        for blocks in pages[:2] if t.quick else pages:
            # A host stops listening to a liar, so it is restarted for each lie.
            await t.restart([victim])
            await t.answering(victim)
            own.send([victim], b"\0\0" + number(status["certificates"] + 1) + listed(blocks) + b"\0", recorded=False)
            await asyncio.sleep(0.3)
            if t.fleet.status[victim]["height"] > status["height"]:
                taken = blocks[: len(page)] == page or all(raw[0] != COVERED and raw in page for raw in blocks)
                t.expect("forged_run_refused", taken, f"host {victim} took forged page {pages.index(blocks)}")
                break
        else:
            own.send([victim], b"\0\0" + number(status["certificates"] + 1) + listed(page) + b"\0", recorded=False)
            t.expect("forged_run_refused", True, "")


STEPS = QUICK = [rival_certificates, false_cumulative_seals, forged_runs, false_candidates]
