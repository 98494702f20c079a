"""The faults and the liars that a fleet under load meets, one kind at a time."""

import asyncio
import itertools
import random
import signal
import time
from contextlib import asynccontextmanager, suppress
from functools import partial
from subprocess import TimeoutExpired

from promises import roles
from promises.judge.facts import CATCH_UP
from promises.lab import firewall

CRASHES = "kill term pause old empty power handover".split()
CUTS = "cut deaf mute lone datacenter no_quorum flood storm".split()
LIES = "bad_leaders straddlers junk_storm most_lie".split()
CROSSED = "traitors_at_a_change failing_disks cut_through_a_change".split()
UPKEEP = "rolling_restart disks_at_an_upgrade commands_in_storms".split()
# The routes of `fresh` that liars are given, and those of floods.
MISLABELLED, STRADDLED, FLOODED = 0, range(1, 8000), range(8192, 16384)
PENDING, JUNK_A_SECOND, LYING_SECONDS = 100_000, 20_000, 7


class Harms:
    def __init__(self, clients, operators, seed, servers=None, release=None):
        self.servers, self.release = servers, release
        self.clients, self.operators, self.fleet, self.f = clients, operators, clients.fleet, clients.f
        self.rng, self.flooded, self.straddled = random.Random(f"{seed} faults"), iter(FLOODED), STRADDLED.start

    async def run(self, kinds, gap):
        while kinds:
            for kind in self.rng.sample(kinds, len(kinds)):
                await asyncio.sleep(self.rng.uniform(gap, gap + 1.5))
                if self.rng.random() < 0.7:
                    self.operators.moment.clear()
                    with suppress(TimeoutError):
                        await asyncio.wait_for(self.operators.moment.wait(), 4)
                    await asyncio.sleep(self.rng.choice([0, 0.03, 0.1, 0.3]) * self.rng.random())
                if self.clients.over:
                    return
                if kind in ("kill", "term", "pause", "cut", "deaf", "mute"):
                    await self.harm(self.some(), kind, self.rng.uniform(1, 5))
                elif kind in ("old", "empty"):
                    await self.harm(self.rng.sample(self.some(), self.f), "kill", self.rng.uniform(1, 5), kind)
                else:
                    await getattr(self, kind)()

    def some(self):
        """f members and a tenth of the fleet, often with a host that has a server."""
        clients = self.clients
        others = clients.unharmed(False)
        if self.rng.random() < 0.5:
            others.sort(key=lambda host: host != next(iter(self.servers.users.servers)))
        return self.leaders() + others[: len(self.fleet.hosts) // 10]

    def leaders(self):
        """The f members whose turn to lead comes next."""
        members = self.clients.unharmed(True)
        leaders = [host for host in self.clients.newest.get("leaders", []) if host in members]
        return list(dict.fromkeys(leaders + members))[: self.f]

    def half_of_the_members(self):
        return self.clients.unharmed(True)[: self.clients.shape.seats // 2 + 1]

    async def harm(self, hosts, harm, seconds, disk="kept", while_down=None, **fields):
        clients, fleet, began = self.clients, self.fleet, time.time()
        clients.harmed |= dict.fromkeys(hosts, harm)
        if harm in ("kill", "term"):
            await (self.terminate if harm == "term" else fleet.kill)(hosts)
        elif harm == "pause":
            fleet.pause(hosts)
        elif harm == "full":
            fleet.fill_disks(hosts)
        else:
            await fleet.cut(hosts, harm)
            fleet.spawn(clients.detect(hosts[0], clients.new_bug(), why="while cut"))
        in_force = time.time()
        await asyncio.sleep(seconds)
        if harm in ("kill", "term"):
            await fleet.on_disks(fleet.lose_disk, hosts, disk)
            unsaved = [host for host in hosts if disk == "kept" and not (fleet.work / f"{host}/backup").exists()]
            await fleet.on_disks(fleet.back_up, unsaved)
        if while_down:
            while_down()
        ending = time.time()
        if harm in ("kill", "term"):
            clients.next_entry |= dict.fromkeys(hosts, 1)
            await fleet.start(hosts)
        elif harm == "pause":
            fleet.pause(hosts, False)
        elif harm == "full":
            fleet.fill_disks(hosts, False)
        else:
            await firewall()
        fleet.note("fault", harm=harm, disk=disk, hosts=hosts, began=began, in_force=in_force, ending=ending, **fields)
        for place, host in enumerate(hosts):
            del clients.harmed[host]
            fleet.spawn(clients.welcome(host, seconds=place < 3))

    async def terminate(self, hosts):
        processes = {host: self.fleet.processes.pop(host) for host in hosts}
        for process in processes.values():
            process.send_signal(signal.SIGTERM)
        for host, process in processes.items():
            with suppress(TimeoutExpired):
                await asyncio.to_thread(process.wait, 10)
            self.fleet.note("stopped", host=host, code=process.poll())
            process.kill()
            await asyncio.to_thread(process.wait)

    async def lone(self):
        await self.harm(self.clients.unharmed()[:1], self.rng.choice(["cut", "deaf"]), 8)

    async def datacenter(self):
        hosts, of = self.clients.unharmed(), self.fleet.datacenters
        await self.harm([host for host in hosts if of[host] == of[hosts[0]]], "cut", 8, datacenter=True)

    async def no_quorum(self):
        await self.harm(self.half_of_the_members(), self.rng.choice(["cut", "kill", "pause"]), self.rng.uniform(1, 5))

    async def power(self):
        await self.harm(self.clients.unharmed(), "kill", 1)

    async def reboots(self):
        """Three machines in turn lose their agent, their server and all that was in memory."""
        for host, disk in zip(self.clients.unharmed(), ["kept", "old", "empty"]):
            await self.servers.reboot(host, partial(self.harm, [host], "kill", 0.5, disk, name="reboot"))
            await self.until_ready([host])

    async def handover(self):
        self.fleet.spawn(self.operators.give("rotate", "rotate"))
        await asyncio.sleep(self.rng.uniform(0.05, 0.5))
        await self.harm(self.clients.unharmed() if self.rng.random() < 0.5 else self.some(), "kill", 1)

    async def storm(self):
        await self.clients.outbreak(hosts=self.clients.unharmed())

    async def flood(self):
        """Four hosts detect hundreds of true bugs, and a cut interrupts their backlog."""
        clients = self.clients

        async def pour(host):
            for route in list(itertools.islice(self.flooded, clients.shape.flood // 4)):
                clients.released.add(route)
                await clients.detect(host, f"fresh/{route}", clients.shape.flood_bytes, "flood")

        for host in clients.unharmed(False)[:4]:
            self.fleet.spawn(pour(host))
        await asyncio.sleep(0.2)
        await self.harm(self.half_of_the_members(), "cut", 3, flood=True)

    async def disks_in_turn(self):
        """Each member loses its disk, as soon as `cordon status --wait` says that the last one is whole again."""
        for member in self.clients.unharmed(True):
            await self.harm([member], "kill", 0.2, "empty")
            if not (await self.operators.give("wait", "status", "--wait"))[0]:
                return

    async def failing_disks(self):
        """The writes of f members at a time fail for a while, and then every host is killed."""
        members = self.clients.unharmed(True)
        for first in range(0, len(members), self.f):
            await self.harm(members[first : first + self.f], "full", 1.5)
            await asyncio.sleep(1)
        await self.power()

    async def rolling_restart(self):
        """Every host is stopped and started, as soon as the one before it is ready. The servers go on running."""
        clients = self.clients
        for host in clients.unharmed():
            if host not in clients.gone:
                await self.harm([host], "term", 0, name="rolling_restart")
                await self.until_ready([host])

    async def new_release(self):
        """As the operating guide says: a datacenter at a time, with `status --wait` in between, and the operator last."""
        fleet = self.fleet
        for datacenter in sorted(set(fleet.datacenters.values())):
            hosts = [host for host in fleet.hosts if fleet.datacenters[host] == datacenter]
            for host in hosts:
                fleet.lines[host][0] = self.release
            await self.harm(hosts, "term", 0.5, name="new_release")
            await self.operators.give("wait", "status", "--wait")
            # The two versions must also confirm and order together.
            await asyncio.sleep(CATCH_UP)
        fleet.cordon = self.release

    async def until_ready(self, hosts):
        """It gives up once a host is late, which the judge then finds."""
        end = time.time() + 2 * CATCH_UP
        for host in hosts:
            while time.time() < end and not (await self.clients.status(host)).get("ready"):
                await asyncio.sleep(0.02)

    async def disks_at_an_upgrade(self):
        """f members and a tenth of the fleet lose their disks at some moment of an upgrade, and return during it."""
        for _ in range(2):
            async with self.fleet.commanding[0]:
                upgrading = self.fleet.spawn(self.operators.upgrade())
            await asyncio.sleep(self.rng.uniform(0.05, 1.2))
            hosts, disk = self.some(), self.rng.choice(["empty", "old"])
            await self.harm(hosts, "kill", self.rng.uniform(0, 0.3), disk, name="disks_at_an_upgrade")
            await upgrading
            await self.operators.give("wait", "status", "--wait")

    async def commands_in_storms(self):
        """Each command meets a storm, in which every host reports one bug, while the next leaders are down."""
        for command in self.rng.sample(["revoke", "allow", "rotate", "upgrade", "audit", "join"], 3):
            given = self.fleet.spawn(getattr(self.operators, command)())
            await asyncio.sleep(self.rng.uniform(0, 0.2))
            leaders = self.leaders()
            self.fleet.spawn(self.clients.outbreak(hosts=[h for h in self.clients.unharmed() if h not in leaders]))
            await self.harm(leaders, self.rng.choice(["kill", "pause"]), 1, name="commands_in_storms")
            await given
            await self.until_ready(leaders)

    def change(self):
        return self.fleet.spawn(getattr(self.operators, self.rng.choice(["upgrade", "rotate", "revoke"]))())

    async def cut_through_a_change(self):
        """f members and a tenth of the fleet are cut off together, miss a command, and are then killed."""
        hosts, changing = self.some(), self.change()
        await self.harm(hosts, "cut", 8)
        await self.harm(hosts, "kill", 0.2, self.rng.choice(["kept", "old"]))
        await changing

    async def traitors_at_a_change(self):
        """f leaders lie through a command, while ordinary hosts lose their disks."""
        kinds = itertools.cycle(["equivocate", self.rng.choice(roles.TRAITORS)])
        traitors = {host: roles.traitor(kind) for host, kind in zip(self.leaders(), kinds)}
        async with self.lying("bad_leaders", traitors):
            changing = self.change()
            await self.harm(self.clients.unharmed(False)[:2], "kill", 1, "empty")
            await asyncio.sleep(LYING_SECONDS - 1)
        await changing

    @asynccontextmanager
    async def lying(self, name, given):
        """These hosts have these roles inside the `async with`."""
        clients, began = self.clients, time.time()
        control = roles.Roles(self.fleet.out / "lab", clients.shape.hosts)
        clients.harmed |= dict.fromkeys(given, "lie")
        before = control.lies_told()
        control.give(given)
        yield
        ending = time.time()
        control.give(dict.fromkeys(given, roles.HONEST))
        fields = {"began": began, "in_force": began, "ending": ending, "lies": control.lies_told() - before}
        self.fleet.note("fault", harm="lie", disk="kept", hosts=list(given), name=name, **fields)
        for host in given:
            del clients.harmed[host]

    def founders(self):
        """The ordinary hosts that can lie. Those that joined later do not read the control block."""
        return [host for host in self.clients.unharmed(False) if host < self.clients.shape.hosts]

    def junk(self, kinds, rate, pending):
        liars, flood = self.founders()[: max(len(kinds), self.f + 2)], next(self.clients.numbers)
        self.clients.released.add(MISLABELLED)
        share = rate / len(liars), pending // len(liars), flood, MISLABELLED
        return {host: roles.junk(kind, *share) for host, kind in zip(liars, itertools.cycle(kinds))}

    async def bad_leaders(self):
        """The next f leaders lie in different ways, while 100,000 reports are pending."""
        kinds = itertools.cycle(self.rng.sample(roles.TRAITORS, len(roles.TRAITORS)))
        traitors = {host: roles.traitor(kind) for host, kind in zip(self.leaders(), kinds)}
        async with self.lying("bad_leaders", traitors | self.junk(["colluding"], 0, PENDING)):
            await asyncio.sleep(LYING_SECONDS)

    async def straddlers(self):
        bugs = range(self.straddled, self.straddled + 100 * LYING_SECONDS)
        self.straddled = bugs.stop
        self.clients.released.update(bugs)
        async with self.lying("straddlers", dict.fromkeys(self.leaders(), roles.straddler(bugs))):
            await asyncio.sleep(LYING_SECONDS)

    async def junk_storm(self):
        async with self.lying("junk_storm", self.junk(roles.JUNK, JUNK_A_SECOND, 0)):
            for _ in range(LYING_SECONDS):
                await asyncio.sleep(1)
                self.fleet.spawn(self.storm())

    async def most_lie(self):
        """Four ordinary hosts in five lie in gossip, while two of the rest are cut off and come back."""
        hosts = self.founders()
        correct = max(self.f + 3, len(hosts) // 5)
        relays = {host: roles.bad_relay(self.rng.choice(roles.RELAYS)) for host in hosts[correct:]}
        async with self.lying("most_lie", relays):
            await self.harm(hosts[:2], "cut", 2)
            await asyncio.sleep(LYING_SECONDS)
