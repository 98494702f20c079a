"""The servers' faults, one at a time and in a fixed order. Each step awaits the last, so no time is judged."""

import asyncio
import time
from contextlib import asynccontextmanager

from promises.lab import firewall
from promises.servers import tally
from promises.servers.users import Users, attacking


class Turns:
    def __init__(self, stage):
        self.stage, self.fleet, self.users = stage, stage.fleet, Users(stage.fleet, stage.rng.random())

    async def every_server(self, **wanted):
        """If they never get there, the requests that follow show the breach."""

        async def is_so():
            answers = [await self.fleet.request(host, "/v1/status") for host in self.users.servers]
            for answer in answers:
                self.fleet.note("status", **answer)
            lists = [answer["reply"].get("servers") for answer in answers]
            return all(listed and all(wanted.items() <= server.items() for server in listed) for listed in lists)

        await self.stage.comes(is_so, 120)

    async def settle(self, number, state):
        await self.every_server(signatures=len(self.users.known) - len(self.users.revoked))
        self.fleet.note("settled", bug=tally.label(number), state=state)

    async def traffic(self):
        for server in self.users.listening():
            # These leave connections open in every worker, which the attacks must not disturb.
            await asyncio.gather(*(self.users.use(server) for _ in range(12)))
            for number in self.users.known * 2:
                await self.users.attack(server, number)
                await self.users.use(server)

    async def restart(self, server):
        with server.under("kill"):
            await self.users.restart(server)

    @asynccontextmanager
    async def agent_under(self, host, harm, disk="kept"):
        fleet, began = self.fleet, time.time()
        if harm == "pause":
            fleet.pause([host])
        else:
            await (fleet.kill if harm == "kill" else fleet.cut)([host])
        in_force = time.time()
        yield
        ending = time.time()
        if harm == "pause":
            fleet.pause([host], False)
        else:
            await (self.stage.restart([host], disk) if harm == "kill" else firewall())
        fleet.note("fault", harm=harm, disk=disk, hosts=[host], began=began, in_force=in_force, ending=ending)


async def record(stage):
    turns, fleet = Turns(stage), stage.fleet
    users = turns.users
    members, (detector, plain, *_) = await stage.up(7, 4)
    fleet.note("fleet", f=1, timed=False)
    users.unused = list(range(len(tally.KINDS) + 2))
    await users.start({detector: "always", plain: "never", members[0]: "never"})
    await asyncio.to_thread(fleet.back_up, plain)
    server = users.servers[plain]
    for number in users.unused[:-1]:
        await turns.traffic()
        await turns.every_server()
        await users.attack(users.servers[detector], number, "outbreak")
        users.known.append(number)
        await turns.settle(number, "stopped")

    bug, sent = tally.label(users.known[-1]), time.time()
    await stage.must("revoke", users.names[bug])
    fleet.note("command", kind="revoke", bug=bug, sent=sent, code=0)
    users.revoked.append(users.known[-1])
    await turns.settle(users.known[-1], "lifted")
    # A new bug follows the revoked one on its connection, and each comes in two packets.
    pair = (tally.Request(tally.BEFORE, 0, number, *tally.DETECTED) for number in users.unused[-2:])
    await users.talk(users.servers[detector], *map(attacking, pair, ["variant", "outbreak"]), split=True)
    users.known.append(users.unused[-1])
    await turns.settle(users.known[-1], "stopped")
    await stage.comes(lambda: tables_are_saved(users), 120)

    for harm, disk in ("cut", "kept"), ("pause", "kept"), ("kill", "old"), ("kill", "empty"):
        async with turns.agent_under(plain, harm, disk):
            await turns.traffic()
            await turns.restart(server)
        await turns.traffic()
        await fleet.ready(plain)
    await turns.traffic()
    fleet.note("calm")
    await stage.must("status", "--wait")
    fleet.note("log", first=1, **await fleet.request(members[0], "/v1/log?from=1"))
    fleet.note("end", names=users.names)
    for task in fleet.tasks:
        task.cancel()
    await users.stop()


async def tables_are_saved(users):
    """An agent saves its table a moment after its servers have it, and no kill here may race that."""
    # Each host has its own serial number, which comes last but for the checksum.
    return len({(server.tables() / tally.NAME).read_bytes()[:-40] for server in users.servers.values()}) == 1
