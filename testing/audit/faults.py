"""One fault after another, each at a random moment of the load."""

import asyncio
import random
import signal
import time
from collections import namedtuple

import relay

Episode = namedtuple("Episode", "harm who disk", defaults=["kept"])
# To `strand` hosts is to kill them and start them again where they reach only each other.
# A `flood` is a cut, during which one host detects a thousand bugs. `mute` is a cut one way.
LOST_DISKS = ("old", "empty", "corrupt", "damaged")  # An aimed part does the last kind of damage itself.
HANDOVER = 0.1  # About how many seconds of one are left when `cordon rotate` returns.

SHORT = [
    Episode("kill", "f", "empty"),
    Episode("kill", "all", "torn"),
    Episode("cut", "half"),
    Episode("pause", "f"),
    Episode("strand", "f", "old"),
    Episode("flood", "f+1"),
    Episode("kill", "ordinary", "corrupt"),
]
WITHIN_F = (
    SHORT
    + [
        Episode(harm, who)
        for harm in ("kill", "pause", "cut", "mute")
        for who in ("leaders", "f+1", "committee", "datacenter")
    ]
    + [
        Episode(harm, who, disk)
        for harm in ("kill", "strand")
        for who in ("leaders", "ordinary")
        for disk in LOST_DISKS[:3]
    ]
)
BEYOND_F = [Episode("kill", who, disk) for who in ("f+1", "committee") for disk in LOST_DISKS[:3]]


class Faults:
    REST = 3  # Seconds between episodes.

    def __init__(self, fleet, network, load, at_handover):
        self.fleet, self.plan, self.network, self.load = fleet, fleet.plan, network, load
        self.at_handover = at_handover

    def choose(self, who, rng):
        plan, statuses = self.plan, list(self.fleet.status.values())
        committee = (self.fleet.newest() or {"committee": []})["committee"]
        members = rng.sample(committee, len(committee))
        ordinary = [host for host in rng.sample(plan.honest, plan.size) if host not in committee]
        leaders = next((s["leaders"] for s in statuses if "leaders" in s and s["committee"] == committee), members)
        datacenter = plan.datacenter(rng.choice(plan.honest))
        return {
            "f": members[: plan.f] + ordinary[: plan.size // 10],
            "leaders": leaders[: plan.f] if len(plan.machines) == 1 else members[: plan.f],
            "f+1": members[: plan.f + 1],
            "half": members[::2] + ordinary[::2],
            "committee": members,
            "ordinary": ordinary[::3],
            "outsiders": ordinary[:4],
            "datacenter": [host for host in plan.honest if plan.datacenter(host) == datacenter],
            "all": list(plan.honest),
        }[who]

    async def play(self, number, episode):
        fleet, rng = self.fleet, random.Random(f"{self.plan.seed} episode {number}")
        if episode in BEYOND_F:
            # Beyond f, docs/safety.md claims something only if no block is under way.
            self.load.quiet = True
            async with fleet.commanding[0]:
                await asyncio.sleep(2)
                await fleet.current(60)
        seconds, wait = rng.choice([0.3, 2, 4, 7] if self.long else [3]), rng.random()
        if self.at_handover:
            await fleet.command("rotate")
        await asyncio.sleep(wait * HANDOVER if self.at_handover else wait)
        hosts = self.choose(episode.who, rng)
        here = [host for host in hosts if host in self.plan.local]
        noted = hosts if episode.harm in ("cut", "mute", "flood", "strand") else here
        fleet.note("harm", episode=number, hosts=noted, beyond=episode in BEYOND_F, **episode._asdict())
        if episode.harm in ("kill", "strand"):
            self.cut(hosts, relay.CUT if episode.harm == "strand" else relay.JOINED)
            await fleet.kill(here)
            await fleet.on_disks(fleet.spoil, here, episode.disk, rng)
            await asyncio.sleep(seconds if episode.harm == "kill" else 0.5)
            await fleet.start(here)
            await asyncio.sleep(0 if episode.harm == "kill" else seconds)
            self.cut(hosts, relay.JOINED)
        elif episode.harm == "pause":
            self.pause(here, True)
            await asyncio.sleep(seconds)
            self.pause(here, False)
        else:
            self.cut(hosts, relay.MUTE if episode.harm == "mute" else relay.CUT)
            if episode.harm == "flood" and (host := rng.choice(self.plan.honest)) in self.plan.local:
                await self.load.flood(host, number, costly=self.long and rng.random() < 0.5)
            await asyncio.sleep(seconds)
            self.cut(hosts, relay.JOINED)
        fleet.note("heal", episode=number)
        self.load.quiet = False

    def pause(self, hosts, paused):
        for host in hosts:
            self.fleet.processes[host].send_signal(signal.SIGSTOP if paused else signal.SIGCONT)

    def cut(self, hosts, side):
        for host in hosts:
            self.network.side[host] = side

    def episode(self, episodes, number):
        """Each is played once, in the seed's order, before any is played again."""
        lap, at = divmod(number, len(episodes))
        return random.Random(f"{self.plan.seed} lap {lap}").sample(episodes, len(episodes))[at]

    async def run(self, episodes, end, slot):
        """Machines cannot wait for each other, so with a `slot` each episode has that many seconds of the clock."""
        number, self.long = 0, bool(end)
        while time.time() < end if end else number < len(episodes):
            if slot:
                number = int((time.time() - self.load.start) / slot) + 1
                await asyncio.sleep(self.load.start + number * slot - time.time())
            else:
                await asyncio.sleep(self.REST)
            if number % 4 == 0:
                await self.fleet.on_disks(self.fleet.back_up, self.plan.local)
            await self.play(number, self.episode(episodes, number))
            if not await self.fleet.current(0 if slot else 120) and not slot:
                return self.fleet.note("stuck", episode=number, why="every host is current")
            number += 1
