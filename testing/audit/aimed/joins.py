"""Tokens and joins, in races and across power cuts: section 8 of docs/safety.md, and "A stolen token" in the threat model."""

import asyncio
import base64
import os

from blocks import udp_address
from codec import H, Secret, listed, number, sized
from link import Link
from nacl.signing import SigningKey

from aimed.enrolment import add_host, join, lists_agree, start, switch_off, token, udp
from aimed.trial import ANY_FLEET

FLEET, CHECKS = {"hosts": 8, "replace_after": 5}, ANY_FLEET


async def more_joins_than_uses(t):
    """More hosts ask at once than the token admits, or than a block holds, and the power goes meanwhile."""
    uses = 5 if t.quick else 70
    shared, before = await token(t, uses), len(t.chain.registry.names)
    async with t.no_quorum():
        joining = asyncio.gather(*(join(t, shared, amid_power_cut=True) for _ in range(uses + 4)))
        await asyncio.sleep(1)
    await asyncio.sleep(t.rng.uniform(0, 0.5))
    await t.power_cut()
    joined = [host for host, _ in await joining if host is not None]
    await t.follow()
    enrolled = len(t.chain.registry.names) - before
    t.expect(
        "token_admits_its_uses",
        len(set(joined)) == enrolled == uses,
        f"{len(joined)} joins returned, {enrolled} enrolled",
    )
    await lists_agree(t)


async def one_name_or_address(t):
    """Of the hosts that ask for one name, or for one address, exactly one is enrolled."""
    shared, port = await token(t, 10), t.new_port()
    joined = await asyncio.gather(*(join(t, shared, name="twin") for _ in range(3)))
    t.expect("names_are_unique", sum(host is not None for host, _ in joined) == 1, f"with one name: {joined}")
    wishes = [(f"rival-{n}", port) for n in range(3)] + [("host-0", t.new_port()), ("squatter", t.plan.address(0)[1])]
    granted = await submit(t, [request(t, shared, Secret(os.urandom(32)), *wish) for wish in wishes])
    t.expect("names_are_unique", len(granted) == 1, f"with one address, or a founder's: {granted}")
    await lists_agree(t)


def request(t, token, identity, name, port, moving=None, token_key=None):
    """A `Join` entry, as a liar that has a token can make it."""
    key = SigningKey(base64.urlsafe_b64decode(token.split(".")[1] + "==")[4:36])
    applicant = bytes(key.verify_key) + (b"\0" if moving is None else b"\1" + number(moving)) + sized(name.encode())
    applicant += identity.key + identity.link + bytes(identity.as_term().verify_key)
    applicant += b"\0" + bytes([127, 0, 0, 1]) + number(port) + number(t.rng.getrandbits(60)) + b"\0"
    message = H("cordon statement", t.plan.roster.fleet, b"\x08" + applicant)
    return b"\6" + applicant + (token_key or key).sign(message).signature + identity.signing.sign(message).signature


async def submit(t, entries):
    """A lying host sends these straight to the members. Returns the joins that took effect."""
    before, liar = len(await t.follow()), t.plan.liars[0]
    with udp() as sending:
        for member in t.members():
            record = t.chain.registry.hosts[member]
            link = Link(liar, t.plan.secret("identity", liar), record.link, udp_address(record.address))
            for entry in entries:
                link.send(sending, b"\5" + entry)
    await asyncio.sleep(0.5)
    await t.certify()
    return [entry for entry in (await t.follow())[before:] if entry.kind == "join" and entry.effective]


async def replayed_and_forged(t):
    """A recorded request does not move a host back or enrol it again, and a token moves no host without its keys."""
    stolen, identity, (here, there) = await token(t, 20), Secret(os.urandom(32)), (t.new_port(), t.new_port())
    first = request(t, stolen, identity, "mover", here)
    t.expect("complete", await submit(t, [first]), "a sound request of the audit's own was not granted")
    host = t.chain.registry.named("mover")
    moves = [request(t, stolen, identity, "mover", port, host) for port in (there, here, t.new_port())]
    t.expect("complete", [await submit(t, [move]) for move in moves][-1], "a sound move was not granted")
    thief = Secret(os.urandom(32))
    forged = [request(t, stolen, thief, "host-0", t.new_port(), 0), request(t, stolen, thief, "mover", here, host)]
    forged += [request(t, stolen, thief, "no-token", t.new_port(), token_key=thief.signing), first, *moves]
    t.expect("only_live_tokens_admit", not (granted := await submit(t, forged)), f"these took effect: {granted}")
    await t.must("host", "leave", "mover")
    t.expect("only_live_tokens_admit", not await submit(t, [first, *moves]), "a recorded request undid a removal")
    await lists_agree(t)


async def withdrawn_or_expired(t):
    """No request is granted once `token withdraw` has returned, or soon after the token's time, even after a power cut."""
    withdrawn, expiring = await token(t, 20), await token(t, 20, "--expires", "2s")
    racing = asyncio.gather(*(join(t, withdrawn) for _ in range(3)))
    await t.must("token", "withdraw", withdrawn)
    await racing
    await t.power_cut()
    await t.all_current()
    while not any(entry.kind == "expire" for entry in await t.follow()):
        height = t.fleet.newest()["height"]
        await t.until(
            "the log ends an expired token", lambda: t.fleet.newest()["height"] > max(height, len(t.chain.entries))
        )
    for dead in withdrawn, expiring:
        t.expect(
            "only_live_tokens_admit", (await join(t, dead))[0] is None, "`cordon join` succeeded with a dead token"
        )
        entry = request(t, dead, Secret(os.urandom(32)), "late", t.new_port())
        t.expect("only_live_tokens_admit", not await submit(t, [entry]), "a liar joined with a dead token")
    await lists_agree(t)


async def interrupted(t):
    """A join that is killed at any moment is finished by running it again, and takes one use."""
    for _ in range(2 if t.quick else 12):
        single, port = await token(t), t.new_port()
        name, folder = f"again-{port}", t.work / f"again-{port}"
        line = [t.fleet.cordon, "join", single, "--dir", folder, "--name", name, "--address", f"127.0.0.1:{port}"]
        process = await asyncio.create_subprocess_exec(*line, stdout=t.fleet.log, stderr=t.fleet.log)
        await asyncio.wait([waiting := asyncio.create_task(process.wait())], timeout=t.rng.uniform(0, 0.4))
        if not waiting.done():
            process.kill()
        await waiting
        host, said = await join(t, single, name, port, folder)
        t.expect("join_can_be_repeated", host is not None, f"the second run said {said}")
    await start(t, host, folder)


async def joined_hosts_serve(t):
    """A host that has joined guards, detects and sits. Once it is removed, it is shut out and says so."""
    bug, _ = await t.certify()
    host = await add_host(t, await token(t, 1, "--eligible"))
    await t.answer(host, bug, "entry")
    await t.certify(host=host)
    await t.must("host", "leave", host)
    await t.follow()
    t.expect(
        "removed_is_shut_out", host not in t.chain.registry.hosts, "`host leave` returned before the host had left"
    )
    t.fleet.hosts.remove(host)
    answer = await t.load.report(host, own := t.new_bug())
    later, _ = await t.certify()
    reply = (await t.load.probe(host, later))["reply"]
    t.expect("removed_is_shut_out", reply.get("verdict") != "block", f"a removed host learnt a signature: {reply}")
    reply = (await t.load.probe(t.members()[0], own))["reply"]
    t.expect("removed_is_shut_out", reply.get("verdict") != "block", "a removed host's detection was confirmed")
    t.covered(f"the removed host answered a detection with {answer['code']}")
    t.fleet.hosts.append(host)
    await switch_off(t, host)


async def full_of_tokens(t):
    """The log holds 1,024 live tokens through a power cut, refuses one more, and can still be commanded."""
    await t.follow()
    operator = t.plan.secret("operator", 0)
    with udp() as sending:
        for _ in range(1100):
            registry = t.chain.registry
            if len(registry.tokens) == 1024:
                break
            terms = Secret(os.urandom(32)).key + sized(b"dc0") + number(1) + number(2**32) + number(0) + b"\0"
            entry = t.chain.next_command("token", None, terms, [(0, operator)])
            serial = t.chain.serial
            for _ in range(1000):
                for member in t.members():
                    t.link(member, 0).send(sending, b"\5" + entry)
                await asyncio.sleep(0.03)
                await t.follow()
                if t.chain.serial > serial:
                    break
    await t.power_cut()
    done = await t.fleet.run_command("token", "create", "--datacenter", "dc0")
    t.expect("queue_is_bounded", done.returncode, "a token beyond the limit was made")
    await t.must("token", "withdraw", next(iter(t.chain.registry.tokens)).hex()[:12])
    await add_host(t, await token(t))
    await lists_agree(t)


QUICK = [more_joins_than_uses, one_name_or_address, replayed_and_forged, withdrawn_or_expired, interrupted]
QUICK += [joined_hosts_serve]
STEPS = [*QUICK, full_of_tokens]
