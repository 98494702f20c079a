"""The operators of a fleet under load. Their commands come one at a time, in the middle of outbreaks and faults."""

import asyncio
import itertools
import json
import random
import re
import time

from promises.clients import OBSERVED

COMMANDS = "revoke allow observe rotate upgrade join leave audit status".split()

# The first words of what `cordon upgrade` says of an entry.
SETTLED = {"the exploit still works", "the captured exploit no longer trips this bug", "stays revoked"}
SETTLED |= {"a later decision about this bug holds instead"}
PARTIAL_REVOCATION = "its revocation may have covered other places too"


def doubts(refusal):
    return set(re.findall(r"^ +entry \d+: ([^,\n]*)", refusal, re.MULTILINE)) - SETTLED


class Operators:
    def __init__(self, clients, builds, seed):
        self.clients, self.fleet, self.rng = clients, clients.fleet, random.Random(f"{seed} commands")
        # Two upgrades are followed by a rollback to the first build.
        self.builds, self.moment = itertools.cycle(builds[1:] + builds[:1]), asyncio.Event()

    async def give(self, kind, *words, configured=True, is_from_first_release=False, **fields):
        """Faults aim at `moment`, which is set as a command starts or returns."""
        async with self.fleet.commanding[0]:
            sent, options = time.time(), ["--json", "--config", self.fleet.out / "lab/operator.toml"] * configured
            if self.rng.random() < 0.5:
                self.moment.set()
            done = await self.fleet.run(*words, *options)
            if is_from_first_release and done.returncode and doubts(done.stderr) == {PARTIAL_REVOCATION}:
                self.fleet.note("forced", said=done.stderr)
                done = await self.fleet.run(*words, "--force", *options)
        self.moment.set()
        out = json.loads(done.stdout) if done.stdout[:1] == "{" else {}
        shown = {key: out[key] for key in ("index", "hash", "ok", "healthy", "behind", "problems") if key in out}
        self.fleet.note("command", kind=kind, sent=sent, code=done.returncode, out=shown, said=done.stderr, **fields)
        return done.returncode == 0, out

    async def run(self, kinds):
        while kinds:
            for kind in self.rng.sample(kinds, len(kinds)):
                await asyncio.sleep(self.rng.uniform(1, 3))
                if self.clients.over:
                    return
                await getattr(self, kind)()

    async def revoke(self):
        clients, names = self.clients, self.clients.patched.names
        if bugs := [bug for bug in clients.known[-20:] if names[bug] in clients.logged and bug not in clients.revoked]:
            await self.give("revoke", "revoke", names[bug := self.rng.choice(bugs)], bug=bug)
            clients.revoked.append(bug)
            for after in 0, 0.25, 2.02:
                self.fleet.spawn(clients.sweep(bug, time.time() + after))

    async def allow(self):
        if len(self.clients.revoked) > 1:
            bug = self.clients.revoked.pop(0)
            allowed, _ = await self.give("allow", "allow", self.clients.patched.names[bug], bug=bug)
            await asyncio.sleep(2)
            if allowed:
                self.fleet.spawn(self.clients.outbreak(bug))

    async def observe(self):
        for mode in "on", "off":
            await self.give("observe", "observe", OBSERVED.split("/")[0], mode, on=mode == "on")
            await self.clients.sweep(OBSERVED, time.time() + 2.02)

    async def outbreaks(self):
        for _ in range(8):
            self.fleet.spawn(self.clients.outbreak())
            await asyncio.sleep(0.12)

    async def rotate(self):
        self.fleet.spawn(self.outbreaks())
        await asyncio.sleep(0.2)
        await self.give("rotate", "rotate")

    async def upgrade(self):
        """The newest bugs are probed all through the upgrade, and for a moment after it."""
        clients, end = self.clients, None
        upgrading = self.fleet.spawn(self.give("upgrade", "upgrade", next(self.builds)))
        while not end or time.time() < end:
            for host in clients.unharmed()[:3]:
                self.fleet.spawn(clients.check(host, self.rng.choice(clients.known[-3:])))
            await asyncio.sleep(0.02)
            end = end or upgrading.done() and time.time() + 1

    async def join(self):
        """The token has one use, so a second host must be refused."""
        token = (await self.give("token", "token", "create", "--datacenter", "dc0"))[1].get("token")
        for spent in (False, True) if token else ():
            number = next(self.clients.numbers)
            home, port = self.fleet.work / f"new{number}", 10_000 + number % 20_000
            words = (
                "join",
                token,
                "--dir",
                home,
                "--name",
                home.name,
                "--address",
                f"127.0.0.1:{port}",
                "--timeout",
                "20s",
            )
            if not (await self.give("join", *words, configured=False, spent=spent))[0]:
                return
            ending, host = time.time(), self.fleet.add_joined(home, port)
            self.clients.harmed[host] = "new"
            await self.fleet.start([host])
            del self.clients.harmed[host]
            self.fleet.note("fault", harm="new", disk="empty", hosts=[host], began=0, in_force=0, ending=ending)
            self.fleet.spawn(self.clients.follow(host))
            self.fleet.spawn(self.clients.welcome(host))

    async def leave(self):
        """A member or an ordinary host is removed while it is detecting a bug."""
        clients = self.clients
        if len(self.fleet.hosts) - len(clients.gone) > 4 * clients.f + 6:
            for host in clients.unharmed(self.rng.random() < 0.6)[:1]:
                self.fleet.spawn(clients.detect(host, clients.new_bug(), why="leaving"))
                clients.gone.add(host)
                await self.give("leave", "host", "leave", host, host=host)
                self.fleet.spawn(clients.sweep(None, time.time() + 2.02, [host]))

    async def audit(self):
        await self.give("audit", "audit")

    async def status(self):
        await self.give("status", "status")
