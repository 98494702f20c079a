"""Every pair of operations and faults, started at nearly the same moment and aimed at the same signature, token and hosts.

Either may be refused. One that succeeds must have taken effect in the log, and the fleet must go on confirming.
"""

import asyncio
from collections import Counter
from itertools import combinations_with_replacement

from patched import Patched
from steps import SECOND, THIRD

from aimed.enrolment import add_host, join, lists_agree, start, switch_off, token
from aimed.trial import ANY_FLEET

FLEET, CHECKS = {"hosts": 10, "replace_after": 5, "checkpoint_every": 16, "history_bytes": 20_000}, ANY_FLEET
OPERATIONS = "detect revoke allow upgrade rotate join withdraw remove_member remove_host demote power_cut wipe".split()


class Pair:
    """Each operation returns whether it succeeded, and adds what it thereby promises to `effects` or `blocked`."""

    def __init__(self, t, patched):
        self.t, self.patched, self.effects, self.blocked = t, patched, [], []

    async def prepare(self, names):
        t = self.t
        while len(t.fleet.hosts) < FLEET["hosts"]:
            await add_host(t, await token(t, 1, "--eligible"))
            await t.all_current()
        if {"revoke", "allow", "upgrade"} & set(names):
            self.bug, self.index = await t.certify(self.patched.next_bug())
            self.blocked += [self.bug] * (not {"revoke", "allow"} & set(names))
        if "allow" in names:
            await t.must("revoke", self.index)
        if {"join", "withdraw"} & set(names):
            self.token = await token(t, 1, "--eligible")
        self.builds = [await self.patched.next_version() for name in names if name == "upgrade"]
        await t.until("a handover ends", lambda: not t.fleet.newest()["nominees"])
        await asyncio.gather(*map(t.copied, t.members()))
        self.member, self.outsider = t.rng.choice(t.members()), t.rng.choice(t.outsiders())
        # It is chosen now, since in a power cut no host can say who sits.
        self.spared = next((host for host in t.outsiders() if host != self.outsider), None)
        self.before, self.harming, self.names = len(await t.follow()), asyncio.Lock(), names

    async def command(self, operator, kind, argument, *words):
        if succeeded := await self.t.fleet.command(*words, operator=operator) == 0:
            self.effects.append((kind, argument))
        return succeeded

    async def detect(self, _):
        """At the hosts that the other operation may remove or wipe, and at one that it spares."""
        t, spared = self.t, self.spared
        for host in self.member, self.outsider, spared:
            answer = await t.load.report(host, bug := self.patched.next_bug())
            lost = {self.member: {"wipe"}, self.outsider: {"remove_host"}, spared: set()}[host] & set(self.names)
            self.blocked += [bug] * (answer["code"] == 202 or ("kept" in answer["reply"] and not lost))
        return True

    def revoke(self, operator):
        return self.command(operator, "revoke", self.index, "revoke", self.index)

    def allow(self, operator):
        return self.command(operator, "allow", self.index, "allow", self.index)

    def upgrade(self, operator):
        return self.command(operator, "add_build", None, "upgrade", self.builds.pop())

    def rotate(self, operator):
        return self.command(operator, "rotate", None, "rotate")

    def withdraw(self, operator):
        return self.command(operator, "withdraw", None, "token", "withdraw", self.token)

    def remove_member(self, operator):
        return self.command(operator, "leave", self.member, "host", "leave", self.member)

    def remove_host(self, operator):
        return self.command(operator, "leave", self.outsider, "host", "leave", self.outsider)

    def demote(self, operator):
        return self.command(operator, "update", None, "host", "update", self.member, "--eligible", "false")

    async def join(self, _):
        host, folder = await join(self.t, self.token, amid_power_cut="power_cut" in self.names)
        if host is not None:
            async with self.harming:
                await start(self.t, host, folder)
        return host is not None

    async def power_cut(self, _):
        async with self.harming:
            await self.t.power_cut()
        return True

    async def wipe(self, _):
        async with self.harming:
            await self.t.restart([self.member], "empty")
        return True

    async def check(self, succeeded):
        t, registry = self.t, self.t.chain.registry
        # After a power cut, an agent that has yet to answer would pass for one with an empty log.
        await asyncio.gather(*map(t.answering, t.fleet.hosts))
        added = [entry for entry in (await t.follow())[self.before :] if entry.effective]
        for kind, argument in self.effects:
            saved = any(
                entry.kind == kind and (argument is None or entry.fields[2] == argument) for entry in added
            )
            t.expect("returned_is_saved", saved, f"in {self.names}, {kind} succeeded and is not in the log")
        await settle(t)
        for host in (argument for kind, argument in self.effects if kind == "leave"):
            t.expect("returned_is_saved", host not in registry.hosts, f"in {self.names}, host {host} has not left")
        for bug in self.blocked:
            await t.everywhere(bug)
        if "revoke" in succeeded and "allow" not in self.names:
            replies = [(await t.load.probe(host, self.bug))["reply"] for host in t.fleet.hosts]
            t.expect(
                "revoked_is_lifted", all(r.get("verdict") != "block" for r in replies), f"after {self.names}: {replies}"
            )


async def settle(t):
    """Waits for the handover, switches off the hosts that have left, and makes the others eligible again."""
    await t.follow()
    while t.chain.seats.nominees:
        await t.until("a handover ends", lambda: t.fleet.newest()["height"] > len(t.chain.entries))
        await t.follow()
    for host in [host for host in t.fleet.hosts if host not in t.chain.registry.hosts]:
        await switch_off(t, host)
    for host in [host for host in t.fleet.hosts if not t.chain.registry.hosts[host].eligible]:
        await t.must("host", "update", host, "--eligible", "true")
    await t.all_current()
    await t.certify()


async def every_pair(t):
    patched, tally = Patched(t.fleet), Counter()
    await patched.enrol()
    await t.have_service(Patched.NAME)
    pairs = list(combinations_with_replacement(OPERATIONS, 2))
    for names in t.rng.sample(pairs, 5 if t.quick else len(pairs)):
        t.fleet.note("pair", names=names)
        await (pair := Pair(t, patched)).prepare(names)

        async def soon(name, operator):
            await asyncio.sleep(t.rng.choice([0, t.rng.uniform(0, 0.3)]))
            return await getattr(pair, name)(operator)

        outcomes = await asyncio.gather(*map(soon, names, (SECOND, THIRD)))
        tally.update(outcomes)
        await pair.check([name for name, succeeded in zip(names, outcomes) if succeeded])
    await lists_agree(t)
    t.covered(f"{tally[True]} operations succeeded, and {tally[False]} were refused")


STEPS = QUICK = [every_pair]
