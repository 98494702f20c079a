"""Changes of operator, and commands that are stale, replayed or short of seals: section 8 of docs/safety.md."""

import asyncio
import re

from blocks import COMMAND
from codec import Secret, number
from link import OPERATOR, Link
from patched import Patched
from steps import PATIENCE, SECOND, THIRD

from aimed.enrolment import udp
from aimed.trial import ANY_FLEET

FLEET, CHECKS = {"hosts": 7}, ANY_FLEET


def revocation(t, index, signers):
    """A command with these operators' seals, each given as (its number, its keys)."""
    return t.chain.next_command("revoke", index, number(index), signers)


async def takes_effect(t, entries):
    """Sends these to the members as an operator and as a lying host. Returns whether the log then gained a command."""
    before, liar = len(await t.follow()), t.plan.liars[0]
    with udp() as sending:
        for member in t.members():
            lying = Link(
                liar, t.plan.secret("identity", liar), t.plan.roster.hosts[member].link, t.plan.address(member)
            )
            for link in t.link(member), lying:
                for entry in entries:
                    link.send(sending, b"\5" + entry)
    await asyncio.sleep(0.3)
    await t.certify()
    return any(entry.raw[0] == COMMAND and entry.effective for entry in (await t.follow())[before:])


async def add_operator(t, name, *options, verb="add"):
    """Returns its number and keys. Its commands are given with `operator=` that number."""
    key, card = t.work / f"{name}-{verb}.key", t.work / f"{name}.card"
    card.write_text((await t.cordon("keygen", "operator", key))[1])
    await t.must("operator", verb, name, "--card", card, *options)
    await t.follow()
    n, settings = list(t.chain.registry.operators).index(name), (t.work / "operator-0.toml").read_text()
    (t.work / f"operator-{n}.toml").write_text(
        settings.replace("operator-0.key", key.name).replace("cache-0", f"cache-{n}")
    )
    return n, Secret(bytes.fromhex(re.search("[0-9a-f]{64}", key.read_text())[0]))


async def reads_evidence(t, n, keys, index, tries=2):
    host, signature = t.members()[0], t.chain.entries[index - 1].raw[1:]
    link = Link(OPERATOR - n, keys, t.plan.roster.hosts[host].link, t.plan.address(host))
    return bool(await link.ask(b"\6" + signature, b"\7" + signature, tries))


async def replayed_command(t):
    """A revocation that was undone cannot be sent again."""
    _, index = await t.certify()
    await t.follow()
    recorded = revocation(t, index, [(0, t.plan.secret("operator", 0))])
    t.expect("complete", await takes_effect(t, [recorded]), "a sound command of the audit's own had no effect")
    await t.must("allow", index)
    await t.power_cut()
    await t.all_current()
    t.expect("commands_need_seals", not await takes_effect(t, [recorded]), "a recorded command took effect again")


async def viewer(t):
    _, index = await t.certify()
    n, keys = await add_operator(t, "viewer", "--viewer")
    t.expect("complete", await reads_evidence(t, n, keys, index, PATIENCE), "a viewer cannot read the evidence")
    t.expect("commands_need_seals", await t.fleet.command("revoke", index, operator=n), "a viewer's command succeeded")
    forged = [revocation(t, index, [(claimed, keys)]) for claimed in (n, 0, 200)] + [revocation(t, index, [])]
    t.expect("commands_need_seals", not await takes_effect(t, forged), "a viewer's seal gave a command")


async def replaced_or_removed(t):
    """The old key can neither command nor read evidence, even by a command that it had sealed earlier, after a power cut."""
    for verb in "replace", "remove":
        _, index = await t.certify()
        n, old = await add_operator(t, name := f"to-{verb}")
        t.expect("complete", await reads_evidence(t, n, old, index, PATIENCE), "a new operator cannot read the evidence")
        await (add_operator(t, name, verb=verb) if verb == "replace" else t.must("operator", "remove", name))
        await t.follow()
        await t.until(
            "members have the change", lambda: all(s["height"] >= len(t.chain.entries) for s in t.fleet.status.values())
        )
        for _ in range(2):
            t.expect(
                "old_key_is_shut_out", not await reads_evidence(t, n, old, index), f"it read evidence after {verb}"
            )
            await t.follow()
            entry = revocation(t, index, [(n, old)])
            t.expect("old_key_is_shut_out", not await takes_effect(t, [entry]), f"it gave a command after {verb}")
            await t.power_cut()
            await t.all_current()


async def wiped_host_and_old_key(t):
    """A host that has lost its disk trusts the founding operators for a moment. It must give a removed one no evidence."""
    (_, index), host = await t.certify(), t.members()[0]
    await t.must("operator", "remove", f"operator-{THIRD}")
    await t.follow()
    async with t.killed([host], "empty"):
        asking = asyncio.create_task(reads_evidence(t, THIRD, t.plan.secret("operator", THIRD), index))
    t.expect("old_key_is_shut_out", not await asking, "a removed founding operator read evidence")


async def removing_each_other(t):
    """Two operators remove each other at once. At most one of them can succeed."""
    (a, _), (b, _) = await add_operator(t, "a"), await add_operator(t, "b")
    removals = (t.fleet.command("operator", "remove", name, operator=n) for name, n in (("a", b), ("b", a)))
    codes = await asyncio.gather(*removals)
    await t.follow()
    gone = [t.chain.registry.operators[name] is None for name in "ab"]
    true = sum(gone) == 1 and all(removed for code, removed in zip(codes, gone) if code == 0)
    t.expect("commands_need_seals", true, f"the commands exited with {codes}, and these were removed: {gone}")


async def revoked_by_name_in_an_upgrade(t):
    """An upgrade is cut short once a bug that has moved is confirmed again. Revoking its first name must still lift it."""
    await (patched := Patched(t.fleet)).enrol()
    await t.have_service(Patched.NAME)
    bug, _ = await t.certify(patched.next_bug())
    await t.until("the log has all that is confirmed", t.fleet.all_ordered)
    folder, before = await patched.build(moved=True), len(await t.follow())
    line = [t.fleet.cordon, "upgrade", folder, "--config", t.work / f"operator-{SECOND}.toml"]
    upgrade = await asyncio.create_subprocess_exec(*line, stdout=t.fleet.log, stderr=t.fleet.log)
    # The signature is confirmed on the new build a moment before it is ordered, and the upgrade waits for that.
    await t.until(
        "an upgrade confirms a bug again", lambda: t.shown("unordered", any) or upgrade.returncode is not None
    )
    if upgrade.returncode is None:
        upgrade.kill()
    await t.certify()
    t.covered(f"the upgrade was cut short: {sum(entry.kind == 'add_build' for entry in (await t.follow())[before:]) < 2}")
    await t.must("revoke", f"{Patched.NAME}/{patched.names[bug]}")
    await t.certify()
    reply = await t.verdict(lambda: t.load.probe(t.outsiders()[0], bug))
    t.expect("revoked_is_lifted", reply.get("verdict") == "allow", f"after `cordon revoke`, a guard answered {reply}")


async def two_keys(t):
    """With a threshold of two, one key commands nothing, however it is counted, and an approval is used once."""
    (_, index), first = await t.certify(), t.plan.secret("operator", 0)
    await t.must("operator", "threshold", 2)
    await t.follow()
    lone = [
        revocation(t, index, signers) for signers in ([(0, first)], [(0, first)] * 2, [(0, first), (SECOND, first)])
    ]
    t.expect("commands_need_seals", not await takes_effect(t, lone), "one key gave a command")
    before = set(t.work.iterdir())
    t.expect("commands_need_seals", await t.fleet.command("revoke", index), "`cordon revoke` succeeded with one key")
    (file,) = set(t.work.iterdir()) - before
    t.expect("commands_need_seals", await t.fleet.command("approve", file), "an operator approved its own command")
    await t.must("approve", file, operator=SECOND)
    revoked = any(e.kind == "revoke" and e.effective and e.fields[2] == index for e in await t.follow())
    t.expect("returned_is_saved", revoked, "`cordon approve` returned, and the log has no revocation")


STEPS = [revoked_by_name_in_an_upgrade, replayed_command, viewer, replaced_or_removed, wiped_host_and_old_key]
STEPS += [removing_each_other, two_keys]
QUICK = STEPS
