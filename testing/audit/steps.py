"""The steps from which an aimed fault is written: harm some hosts, hold the log up, and wait for what is promised."""

import asyncio
import time
from contextlib import asynccontextmanager, contextmanager

import relay
from faults import Episode, Faults
from tap import Drop

# Seconds to wait for what is promised, and for a moment that was aimed at but need not come.
PATIENCE, AIM = 120, 20
# The audit's second and third operators, whose commands run beside each other's and the first one's.
SECOND, THIRD = 2, 3
POWER_CUT = Episode("kill", "all", "unsynced")


class Stuck(Exception):
    """Something that is promised did not happen."""


class Steps(Faults):
    def __init__(self, fleet, network, load):
        super().__init__(fleet, network, load, at_handover=False)
        self.harms, self.rng = 0, None

    @contextmanager
    def dropping(self, rule, victims=()):
        self.network.drop(rule, victims)
        began = time.time()
        try:
            yield
        finally:
            self.network.drop(Drop.NOTHING)
            self.fleet.note("dropped", rule=rule.name, began=began)

    @asynccontextmanager
    async def harming(self, episode, hosts):
        fleet, killed = self.fleet, hosts if episode.harm in ("kill", "strand") else []
        self.harms += 1
        number, side = self.harms, {"cut": relay.CUT, "strand": relay.CUT, "mute": relay.MUTE}.get(episode.harm)
        fleet.note("harm", episode=number, hosts=hosts, beyond=False, **episode._asdict())
        self.cut(hosts if side else [], side)
        self.pause(hosts if episode.harm == "pause" else [], True)
        await fleet.kill(killed)
        await fleet.on_disks(fleet.spoil, killed, episode.disk, self.rng)
        await fleet.on_disks(fleet.read_disk, killed)
        await fleet.start(killed if episode.harm == "strand" else [])
        try:
            yield
        finally:
            await fleet.start(killed if episode.harm == "kill" else [])
            self.pause(hosts if episode.harm == "pause" else [], False)
            self.cut(hosts if side else [], relay.JOINED)
            fleet.note("heal", episode=number)

    async def harm(self, episode, spare=(), meanwhile=lambda: None):
        hosts = [host for host in self.choose(episode.who, self.rng) if host not in spare and host in self.fleet.hosts]
        async with self.harming(episode, hosts):
            meanwhile()
            await asyncio.sleep(0.3 if episode.harm == "kill" else 3)

    def shown(self, field, among):
        return among(status.get(field) for status in self.fleet.status.values())

    async def comes(self, condition, seconds):
        end = time.time() + seconds
        while not (found := self.fleet.status and condition()) and time.time() < end:
            await asyncio.sleep(0.02)
        return bool(found)

    async def until(self, promised, condition):
        if not await self.comes(condition, PATIENCE):
            raise Stuck(promised)

    async def aim(self, moment, condition):
        self.fleet.note("aim", moment=moment, hit=await self.comes(condition, AIM))

    async def answer(self, host, bug, field):
        """Probes until the host blocks the bug with this field in its reply."""
        end = time.time() + PATIENCE
        while not ((reply := (await self.load.probe(host, bug))["reply"]).get("verdict") == "block" and field in reply):
            if time.time() > end:
                raise Stuck(f"host {host} blocks {bug}, and gives the {field}")
            await asyncio.sleep(0.05)
        return reply[field]

    async def everywhere(self, bug):
        await asyncio.gather(*(self.answer(host, bug, "verdict") for host in self.fleet.hosts))

    async def ordered(self, bugs):
        return [await self.answer(self.rng.choice(self.fleet.hosts), bug, "entry") for bug in bugs]

    async def report(self, host, bug, size=0, may_refuse=lambda: False):
        """Sends it again until the host has accepted it. Returns True if it gives up, since the host `may_refuse()`."""
        end = time.time() + PATIENCE
        while (answer := await self.load.report(host, bug, size))["code"] not in (200, 202):
            if "kept" in answer["reply"]:
                return
            if answer["code"] == 429 and may_refuse():
                return True
            if time.time() > end:
                raise Stuck(f"host {host} accepts {bug}")
            await asyncio.sleep(0.1)
