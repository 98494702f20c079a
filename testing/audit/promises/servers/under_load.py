"""What the servers of a fleet under load meet, beside the faults and the liars of `harms.py`."""

import asyncio
import os
import random
import shutil
import signal
import time
from contextlib import asynccontextmanager, suppress

from promises.clients import sleep_until
from promises.servers import tally
from promises.servers.users import Users

USES_A_SECOND, ATTACKS_A_SECOND, OUTBREAKS_A_SECOND = 300, 40, 0.7
FAULTS = "restart", "restart_under_harm", "pause", "kill_worker", "kill_sidecar"


class Load:
    def __init__(self, clients, operators, seed):
        self.clients, self.operators, self.fleet = clients, operators, clients.fleet
        self.users, self.rng, self.busy = Users(self.fleet, seed), random.Random(f"{seed} servers"), asyncio.Lock()

    async def start(self):
        """The second busiest server is a detector. The fleet chooses the others, among a third of the servers."""
        hosts = self.clients.unharmed()
        await self.users.start({h: "always" if n == 1 else "never" if n % 3 else None for n, h in enumerate(hosts)})
        self.next_build = await tally.build(self.fleet, "tally-next", "-O1")

    async def run(self):
        jobs = (USES_A_SECOND, self.users.use), (ATTACKS_A_SECOND, self.attack), (OUTBREAKS_A_SECOND, self.outbreak)
        await asyncio.gather(self.faults(), self.commands(), *(self.clients.at_random(*job) for job in jobs))

    async def attack(self):
        users = self.users
        if users.known and users.listening():
            number = self.rng.choice(self.rng.choice([users.known, users.known[-4:], users.revoked or users.known]))
            # The compiler's tests of containment cover late overruns of globals.
            is_late = self.rng.random() < 0.2 and tally.kind(number) != "global"
            await users.attack(tally.zipf(self.rng, users.listening()), number, "late" if is_late else "variant")

    async def outbreak(self):
        """One request reaches one detector. No other server sees the bug until the deadline has passed."""
        users, clients = self.users, self.clients
        detectors = [it for it in users.listening() if it.host in clients.detectors and it.host not in clients.harmed]
        if detectors and users.unused:
            number, began = users.unused.pop(), time.time()
            await users.attack(self.rng.choice(detectors), number, "outbreak")
            await sleep_until(began + 2.05)
            users.known.append(number)
            await users.sweep(number)

    async def commands(self):
        users, upgrade_at = self.users, time.time() + self.clients.shape.seconds / 2
        while not self.clients.over:
            logged = [n for n in users.known if users.names[tally.label(n)] in self.clients.logged]
            if time.time() > upgrade_at and self.next_build not in users.builds:
                if (await self.operators.give("upgrade", "upgrade", self.next_build))[0]:
                    users.builds.append(self.next_build)
            elif in_force := [number for number in logged if number not in users.revoked]:
                bug = tally.label(number := self.rng.choice(in_force))
                await self.operators.give("revoke", "revoke", users.names[bug], bug=bug)
                users.revoked.append(number)
                await asyncio.sleep(2.02)
                await users.sweep(number)
            await asyncio.sleep(self.rng.uniform(3, 7))

    async def faults(self):
        while True:
            for fault in self.rng.sample(FAULTS, len(FAULTS)):
                await asyncio.sleep(self.rng.uniform(0.5, 2))
                if self.clients.over:
                    return
                await getattr(self, fault)(self.rng.choice(list(self.users.servers.values())))

    @asynccontextmanager
    async def harming(self, server, harm):
        async with self.busy:
            with server.under(harm):
                yield

    async def restart(self, server):
        async with self.harming(server, "kill"):
            await self.users.restart(server)

    async def restart_under_harm(self, server):
        harmed = [it for it in self.users.servers.values() if it.host in self.clients.harmed]
        await self.restart(self.rng.choice(harmed or [server]))

    async def pause(self, server):
        async with self.harming(server, "pause"):
            server.signal(signal.SIGSTOP)
            await asyncio.sleep(self.rng.uniform(0.2, 2.5))
            server.signal(signal.SIGCONT)

    async def kill_worker(self, server):
        async with self.harming(server, "worker"):
            os.kill(worker := self.rng.choice(server.workers()), signal.SIGKILL)
            while worker in server.workers():
                await asyncio.sleep(0.01)
            # A reply that the worker had sent may not have been read yet, and its connection would then be kept.
            await asyncio.sleep(0.1)
            server.hang_up()

    async def kill_sidecar(self, server):
        async with self.harming(server, "sidecar"):
            for sidecar in await asyncio.to_thread(server.sidecars):
                with suppress(ProcessLookupError):
                    os.kill(sidecar, signal.SIGKILL)

    async def reboot(self, host, restart_agent):
        """The server starts as soon as the agent's socket is there, as it does if its unit comes after the agent's."""
        if server := self.users.servers.get(host):
            async with self.harming(server, "reboot"):
                await server.kill()
                await restart_agent(lambda: shutil.rmtree(server.tables(), ignore_errors=True))
                while (await self.fleet.request(host, "/v1/status"))["code"] is None and host in self.fleet.processes:
                    await asyncio.sleep(0.005)
                await self.users.restart(server)


class FewServers(Load):
    """Live clients for a fleet whose faults are aimed at its agents. One of three servers is a detector."""

    async def start(self):
        await self.users.start(dict(zip(self.clients.unharmed(False), ["never", "never", "always"], strict=False)))

    async def run(self):
        jobs = (12, self.users.use), (18, self.attack), (0.2, self.outbreak)
        await asyncio.gather(*(self.clients.at_random(*job) for job in jobs))
