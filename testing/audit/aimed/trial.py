"""The fleet of one aimed part, and what its steps have in common."""

import asyncio
import json
import os
import random
import subprocess
import time
import traceback
from contextlib import asynccontextmanager

from blocks import read_block, runs, udp_address
from chain import Chain
from codec import Reader
from evidence import EvidenceReader
from faults import Episode
from fleet import Fleet
from link import OPERATOR, Link
from load import Load
from plan import Plan
from power import Power
from relay import Network, die_with_parent
from steps import PATIENCE, Steps, Stuck

# The checks of the whole record that apply to any fleet; to one whose hosts never change; and to one behind the relay.
ANY_FLEET = ["certified", "one_log"]
FIXED_FLEET = ANY_FLEET + "verified evidence_kept durable pruned_safely synced_first covered_verified".split()
FIXED_FLEET += "variants_blocked no_false_block revocation explicit_busy progress".split()
# An input that trips several bugs, or one by chance, is beyond what `verified` can attribute.
MIXED_INPUTS = [check for check in FIXED_FLEET if check != "verified"]
RELAYED = "confirmed_soundly lists_grow confirmed_first nothing_returns reaches_the_log".split()
RELAYED += ["candidates_synced", "never_lifted"]
# A host gives each of these once it has waited for a core, for its peers or for a sync.
PASSING = "busy", "isolated", "disk_failing"


class Trial(Steps):
    def __init__(self, options, hosts=8, seats=4, traitors=0, **genesis):
        """No member loses its seat unless a step arranges that. The audit itself plays the first `traitors` members."""
        genesis = {"term": 3600, "replace_after": 3600, "relayed": False} | genesis
        plan = Plan(options.seed, hosts, seats, ["127.0.0.1"], 0, options.port, **genesis)
        (work := options.out / "hosts").mkdir(parents=True)
        network = Network(plan, 0, options.out)
        fleet = Fleet(plan, options.cordon, work, options.out, Power(work))
        super().__init__(fleet, network, Load(fleet, time.time(), large=False))
        self.chain, self.quick, self.work = Chain(plan.roster), options.quick, work
        self.traitors = list(self.chain.committees[0])[:traitors]
        fleet.hosts = [host for host in fleet.hosts if host not in self.traitors]
        self.step, self.routes, self.ports, self.following = None, 0, options.port + 2 * plan.liars.stop, asyncio.Lock()

    async def perform(self, steps, checks):
        fleet = self.fleet
        self.plan.found(self.work)
        fleet.note("fleet", roster=self.plan.roster_file.hex(), hosts=list(fleet.hosts), checks=checks)
        try:
            self.watchers = {host: fleet.spawn(fleet.watch(host)) for host in fleet.hosts}
            fleet.spawn(fleet.note_load())
            await fleet.start(fleet.hosts)
            for step in steps:
                self.step, self.rng = step.__name__, random.Random(f"{self.plan.seed} {step.__name__}")
                fleet.note("step", step=self.step)
                await self.all_current()
                await step(self)
            await self.read_all(checks)
        except Stuck as stuck:
            fleet.note("stuck", episode=self.step, why=str(stuck))
            await self.read_blocks()
        except Exception:
            fleet.note("failed", error=traceback.format_exc())
            await self.read_blocks()
        finally:
            for task in list(fleet.tasks):
                task.cancel()
            await fleet.kill(list(fleet.processes))
            fleet.note("end")
            fleet.record.flush()

    async def read_all(self, checks):
        fleet = self.fleet
        await self.all_current()
        await self.until("the log has all that is confirmed", fleet.all_ordered)
        fleet.note("calm")
        if "evidence_kept" in checks:
            await EvidenceReader(fleet, {host: self.link(host) for host in fleet.hosts}, False).read(time.time() + 300)
        done = await fleet.run_command("audit", operator=1)
        self.expect("own_audit_passes", done.returncode == 0, done.stderr[-500:] + done.stdout[-500:])
        await self.read_blocks()

    async def read_blocks(self):
        """Stops the hosts, so that the log cannot grow beyond the blocks that are in the record."""
        fleet = self.fleet
        for watcher in self.watchers.values():
            watcher.cancel()
        await self.follow()
        for host in list(fleet.processes):
            for height, raw in runs([block async for block in self.link(host).pull(1)]):
                fleet.note_run(host, height, raw)
        await fleet.kill(list(fleet.processes))
        for host in fleet.hosts:
            if host in self.plan.honest:
                fleet.read_disk(host)

    def expect(self, check, held, breach):
        """Records one observation for this check. `breach` says what went wrong, if it did."""
        self.fleet.note("expected", check=check, step=self.step, held=bool(held), breach=None if held else breach)
        return held

    def covered(self, words):
        self.fleet.note("covered", step=self.step, words=words)

    def link(self, host, operator=1):
        record = self.chain.registry.hosts.get(host) or self.plan.roster.hosts[host]
        address = self.plan.behind_relay(host) if self.plan.relayed else udp_address(record.address)
        return Link(OPERATOR - operator, self.plan.secret("operator", operator), record.link, address)

    async def follow(self):
        """Brings `chain` up to the longest log that a host now has, and returns its entries."""
        async with self.following:
            known = [host for host in self.fleet.processes if host in self.chain.registry.hosts]
            replies = [(await self.fleet.request(host, "/v1/status"))["reply"] for host in known]
            for reply in sorted(replies, key=lambda reply: -reply.get("certificates", 0)):
                if reply.get("certificates", 0) > self.chain.height:
                    blocks = [block async for block in self.link(reply["host"]).pull(self.chain.height + 1)]
                    for height, raw in runs(blocks):
                        self.fleet.note_run(reply["host"], height, raw)
                    for _, raw in blocks:
                        self.chain.take(read_block(Reader(raw)))
        return self.chain.entries

    async def all_current(self):
        if not await self.fleet.current(PATIENCE):
            shown = {host: self.fleet.status.get(host, {}) for host in self.fleet.hosts}
            states = {host: (s.get("height"), s.get("not_ready_because")) for host, s in shown.items()}
            raise Stuck(f"every host is ready and current; their heights are {states}")

    async def answering(self, host):
        """Waits until the host's present process has answered, ready or not."""
        fleet = self.fleet
        await self.until("a host answers", lambda: fleet.status.get(host, {}).get("process") is fleet.processes[host])

    async def copied(self, host):
        """Waits until a host that has lost its disk no longer says that it is copying evidence."""
        for _ in range(5 * PATIENCE):
            if not await self.link(host).copying():
                return
            await asyncio.sleep(0.2)
        raise Stuck(f"host {host} copies the evidence again")

    async def have_service(self, name):
        await self.until("hosts have a service", lambda: all(name in s["services"] for s in self.fleet.status.values()))
        await self.all_current()

    def members(self):
        return [host for host in self.fleet.newest()["committee"] if host in self.fleet.hosts]

    def outsiders(self):
        """The hosts with no seat. Nominees count only if a small fleet has no others."""
        newest = self.fleet.newest()
        unseated = [host for host in self.fleet.hosts if host not in newest["committee"]]
        return [host for host in unseated if host not in newest["nominees"]] or unseated

    def new_bug(self):
        self.routes += 1
        return f"fresh/{self.routes}"

    def new_port(self):
        self.ports += 1
        return self.ports

    async def certify(self, bug=None, host=None):
        """Has a bug detected, and waits until every host has it in its log. Returns the bug and its entry."""
        bug = bug or self.new_bug()
        await self.report(self.rng.choice(self.fleet.hosts) if host is None else host, bug)
        return bug, max([await self.answer(host, bug, "entry") for host in self.fleet.hosts])

    async def verdict(self, ask):
        """The guard's reply to `await ask()`. It waits out the reasons that a slow machine can cause."""
        end = time.time() + PATIENCE
        while (reply := (await ask())["reply"]).get("reason") in PASSING and time.time() < end:
            await asyncio.sleep(0.05)
        return reply

    def killed(self, hosts, disk="kept"):
        """These hosts are down inside the `async with`."""
        return self.harming(Episode("kill", "chosen", disk), list(hosts))

    async def restart(self, hosts, disk="kept"):
        async with self.killed(hosts, disk):
            pass

    async def power_cut(self):
        await self.restart(self.fleet.hosts, "unsynced")

    def no_quorum(self):
        """f+1 members are paused inside the `async with`."""
        return self.harming(Episode("pause", "f+1"), self.members()[: self.plan.f + 1])

    async def cordon(self, *words, **how):
        """Runs a command that needs no operator's configuration. Returns its exit code and all that it printed."""
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "preexec_fn": die_with_parent}
        process = await asyncio.create_subprocess_exec(self.fleet.cordon, *map(str, words), **pipes | how)
        said = (await process.communicate())[0].decode(errors="replace")
        self.fleet.note("ran", words=list(map(str, words))[:20], code=process.returncode, said=said[:500])
        return process.returncode, said

    async def must(self, *words, **how):
        """Gives an operator's command that nothing stands in the way of, and returns its output."""
        done = await self.fleet.run_command(*words, **how)
        if done.returncode:
            raise Stuck(f"cordon {' '.join(map(str, words))} succeeds: {done.stderr}")
        return done.stdout

    async def listed_hosts(self):
        return json.loads(await self.must("host", "list", "--json", operator=1))

    @asynccontextmanager
    async def configured(self, host, lines):
        """The host runs with these further lines in its agent.toml inside the `async with`."""
        file = self.work / f"{host}/agent.toml"
        before = file.read_text()
        file.write_text(lines + "\n" + before)
        await self.restart([host])
        await self.all_current()
        yield
        file.write_text(before)
        await self.restart([host])

    def socket_of(self, host):
        return os.fspath(self.work / f"{host}/api.sock")
