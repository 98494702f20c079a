"""One machine's part in a run: start the hosts, load them, harm them, and read what is left."""

import asyncio
import time

import faults
import races
import store
from blocks import runs
from evidence import EvidenceReader
from fleet import Fleet
from history import CATCH_UP, kept_detections, read_record
from liars import Liars
from link import OPERATOR, Link
from load import Load
from power import Power
from relay import Network

SLOT = 14
# Once the load has ended, machines that cannot see each other settle, then copy evidence, and stay up in all, for this long.
SETTLE, COPY, STAY = 45, 25, 100


class Run:
    def __init__(self, plan, options):
        self.plan, self.options = plan, options
        self.network = Network(plan, options.loss, options.out, options.hostile)
        reader, hosts = plan.secret("operator", 1), plan.roster.hosts
        self.links = {
            host: Link(OPERATOR - 1, reader, hosts[host].link, plan.behind_relay(host)) for host in plan.local
        }

    def past(self):
        self.fleet.record.flush()
        return read_record(self.options.out)

    async def run(self):
        plan, options = self.plan, self.options
        power = Power(options.work) if options.races else None
        fleet = self.fleet = Fleet(plan, options.cordon, options.work, options.out, power)
        if options.resume:
            # The power went within a second of the record's last line.
            cut = {"episode": f"power {time.time()}", "hosts": plan.local, "at": self.past()[-1]["at"] - 1}
            fleet.note("harm", harm="power", who="machine", disk="kept", beyond=False, **cut)
            for host in plan.local:
                fleet.read_disk(host)
        else:
            plan.found(options.work)
            fleet.note(
                "fleet",
                roster=plan.roster_file.hex(),
                place=plan.place,
                hosts=list(plan.honest),
                races=options.races,
                pruning=options.pruning,
            )
        try:
            fleet.spawn(self.network.note_overflows(fleet))
            await fleet.start(plan.local)
            for host in plan.local:
                fleet.spawn(fleet.watch(host))
            if options.resume:
                fleet.note("heal", episode=cut["episode"])
            await self.harm_under_load()
            await self.read_all()
        finally:
            for task in list(fleet.tasks):
                task.cancel()
            await fleet.kill(plan.local)
            fleet.record.flush()

    async def harm_under_load(self):
        fleet, options = self.fleet, self.options
        if options.start:
            await asyncio.sleep(options.start - time.time())
        elif not await fleet.current(300):
            raise SystemExit(f"the hosts did not become ready: see {options.out}/hosts.log")
        load = self.load = Load(fleet, options.start or time.time(), options.large)
        liars = Liars(fleet, load, self.network, traitor=options.races)
        if options.races:
            harmer = races.Races(fleet, self.network, load, liars, self.links)
            episodes = races.LONG if options.seconds else races.SHORT
            await harmer.patched.enrol()
            await fleet.current(300)
        else:
            harmer = faults.Faults(fleet, self.network, load, options.at_handover)
            episodes = faults.WITHIN_F + faults.BEYOND_F * options.beyond if options.seconds else faults.SHORT
        jobs = [load.outbreaks(), load.traffic(), liars.run(), self.pull_for_ever()]
        tasks = [fleet.spawn(job) for job in jobs + ([load.operate()] if self.plan.place == 0 else [])]
        self.end = options.seconds and (options.start or time.time()) + options.seconds
        await harmer.run(episodes, self.end, options.start and SLOT)
        for task in tasks:
            task.cancel()
        fleet.note("calm")
        # Reading the record back stops the polls, so let the last deadlines pass first.
        await asyncio.sleep(CATCH_UP)

    async def pull(self, host, first):
        """Notes the host's blocks from this height on, and returns the next height."""
        blocks = [block async for block in self.links[host].pull(first)]
        for height, raw in runs(blocks):
            self.fleet.note_run(host, height, raw)
        return first + len(blocks)

    async def pull_for_ever(self):
        """Takes certificates from hosts all along, since a later fault may destroy one that was bad."""

        async def follow(host):
            first = 1
            while True:
                await asyncio.sleep(self.load.rng.uniform(1, 5))
                first = await self.pull(host, first)

        await asyncio.gather(self.fleet.note_load(), *map(follow, self.plan.local))

    async def settle(self):
        """Waits for the detections of hosts that kept their disks. The checker decides what was owed."""
        fleet, owed = self.fleet, {call["bug"] for call in kept_detections(self.past())}
        end = self.end + SLOT + SETTLE if self.options.start else time.time() + 120
        for bug in owed:
            host = self.load.rng.choice(self.plan.local)
            # A revoked bug is allowed for good, and is not waited for.
            while bug not in self.load.revoked and "entry" not in (await self.load.probe(host, bug))["reply"]:
                if time.time() > end:
                    break
                await asyncio.sleep(0.2)
        while not fleet.all_ordered() and time.time() < end:
            await asyncio.sleep(0.2)
        await asyncio.sleep(end - time.time() if self.options.start else 0)
        await fleet.current(120)

    async def read_all(self):
        fleet, plan = self.fleet, self.plan
        await self.settle()
        end = self.end + SLOT + SETTLE + COPY if self.options.start else time.time() + 300
        reader = EvidenceReader(fleet, self.links, self.options.beyond)
        await reader.ask_as_liars(await reader.read(end))
        firsts = await asyncio.gather(*(self.pull(host, 1) for host in plan.local))
        if plan.place == 0:
            await fleet.command("audit")
        if self.options.start:
            await asyncio.sleep(self.end + SLOT + STAY - time.time())
        # Terms end by the clock, so the log may have grown since it was pulled.
        for task in list(fleet.tasks):
            task.cancel()
        await asyncio.gather(*(self.pull(host, first) for host, first in zip(plan.local, firsts)))
        await fleet.kill(plan.local)
        for host in plan.local:
            fleet.read_disk(host)
            fleet.read_keys(host)
        # A start does not check the blocks before its snapshot, which are nearly all of them in a fleet that prunes.
        for change in [store.planted] * (not self.options.pruning) + [store.newer]:
            await fleet.plant(plan.local[0], change)
        fleet.note("end")
