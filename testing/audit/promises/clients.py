"""The clients of a fleet under load: detectors, callers of the guard, and readers of the log.

They decide nothing. Each call is noted with `sent`, just before it, `written`, once the host could read it, and `at`,
when its reply had been read. The judge uses whichever of these a stall of this program cannot turn against the host.
"""

import asyncio
import itertools
import json
import random
import time
from collections import defaultdict

import inputs
from patched import Patched

MARK = b"customer-secret."  # The padding of every input. No reply, metric or log line may show it.
NEVER_REPORTED = range(1, 100)  # Routes of `patched` that are only ever checked with `report=false`.
OBSERVED = "mailgate/long-header"
SHOWN = "ready not_ready_because height head epoch committee unordered nominees servers".split()


def padded(data, size):
    return (MARK * (size // len(MARK) + 1))[: max(0, size - len(data)) // 4 * 4] + data


async def sleep_until(at):
    await asyncio.sleep(at - time.time())


class Clients:
    def __init__(self, fleet, shape, seed):
        self.fleet, self.shape, self.f, self.rng = fleet, shape, shape.seats // 3, random.Random(seed)
        self.patched, self.over, self.numbers = Patched(fleet, request_bytes=4 << 20), False, itertools.count()
        # `harmed` gives the fault that a host is under, and `gone` has the hosts that were told to leave.
        self.harmed, self.gone, self.newest = {}, set(), {"epoch": -1}
        self.known, self.revoked, self.logged, self.released = [], [], set(), set()
        self.next_entry, self.detectors = defaultdict(lambda: 1), set()

    def unharmed(self, members=None):
        """In random order. `members` picks only those with a seat, or only those without."""
        hosts = [host for host in self.fleet.hosts if host not in self.harmed and host not in self.gone]
        hosts = [host for host in hosts if members in (None, host in self.newest["committee"])]
        return self.rng.sample(hosts, len(hosts))

    def running(self):
        """The hosts that can answer, and whose answers can be believed."""
        return [host for host in self.fleet.processes if self.harmed.get(host) not in ("pause", "lie")]

    def new_bug(self):
        if len(self.patched.bugs) <= NEVER_REPORTED.stop:
            raise RuntimeError("the run has used up its bugs")
        return self.patched.next_bug()

    def recent(self):
        return self.rng.choice(self.known[-self.rng.choice([3, 10, len(self.known)]) :])

    def input(self, bug, size, reported=False):
        if bug == OBSERVED:
            return inputs.FIXTURES[bug][0]
        harmless = inputs.route(self.rng.randrange(Patched.ROUTES), self.rng.randrange(16))
        return padded(inputs.attack(self.rng, bug, reported) if bug else harmless, size)

    async def call(self, what, host, path, body=None, **fields):
        answer = await self.fleet.request(host, path, body)
        self.fleet.note(what, **answer, **fields, leak=MARK.decode() in json.dumps(answer["reply"]))
        return answer

    async def check(self, host, bug, size=4, report=False):
        path = f"/v1/services/{(bug or Patched.NAME).split('/')[0]}/check" + "?report=false" * (not report)
        reply = (await self.call("check", host, path, self.input(bug, size), bug=bug, size=size, report=report))[
            "reply"
        ]
        if reply == {"verdict": "block"} and self.rng.random() < 0.2:
            process, listed = self.fleet.processes.get(host), await self.call("confirmed", host, "/v1/confirmed")
            again = await self.fleet.request(host, path, self.input(bug, 4))
            if listed["code"] == 200 and process is self.fleet.processes.get(host):
                names = [signature["bug"][:12] for signature in listed["reply"]["signatures"]]
                self.fleet.note("unordered", host=host, bug=bug, listed=names, again=again["reply"])

    async def detect(self, host, bug, size=4, why="outbreak"):
        """A detector that is told to come back later does so."""
        path = f"/v1/services/{(bug or Patched.NAME).split('/')[0]}/detections"
        for _ in range(5):
            answer = await self.call("detections", host, path, self.input(bug, size, True), bug=bug, size=size, why=why)
            if answer["code"] != 429 or "kept" in answer["reply"]:
                break
            await asyncio.sleep(1)

    async def sweep(self, bug, at, hosts=None):
        await sleep_until(at)
        await asyncio.gather(*(self.check(host, bug) for host in self.running() if hosts is None or host in hosts))

    async def outbreak(self, bug=None, hosts=None):
        """One host or f+1 detect a bug, and the guards are asked about it before and just after each deadline."""
        bug, size = bug or self.new_bug(), self.rng.choice(self.shape.sizes)
        hosts = hosts or self.unharmed(self.rng.choice([False, None]))[: self.rng.choice([1, self.f + 1])]
        detections = asyncio.gather(*(self.detect(host, bug, size) for host in hosts))
        await asyncio.sleep(0.01)
        for after, asked in (0.3, self.unharmed()[:4]), (1.02, self.newest["committee"]), (2.02, None):
            self.fleet.spawn(self.sweep(bug, time.time() + after, asked))
        await detections
        self.known += [bug] * bool(hosts)

    async def traffic(self):
        if not (running := self.running()):
            return
        host, size = self.rng.choice(running), self.rng.choices([4, 1000, 60_000, 1 << 20], [70, 26, 3.7, 0.3])[0]
        share, small = self.rng.random(), min(size, 60_000)
        if share < 0.25:
            await self.check(host, None, size, report=True)
        elif share < 0.27:
            await self.detect(host, None, small, "legitimate")
        elif share < 0.30:
            await self.check(host, f"{Patched.NAME}/{self.rng.choice(NEVER_REPORTED)}")
        elif share < 0.302:
            await self.check(host, bug := self.new_bug(), small, report=True)
            self.known.append(bug)
        elif share < 0.35:
            await self.check(host, OBSERVED)
        elif share < 0.42 and self.revoked:
            await self.check(host, self.rng.choice(self.revoked), report=share < 0.38)
        elif share < 0.43 and self.revoked:
            await self.detect(host, self.rng.choice(self.revoked), why="again")
        else:
            await self.check(host, self.recent(), size)

    async def at_random(self, a_second, job):
        while not self.over:
            self.fleet.spawn(job())
            await asyncio.sleep(self.rng.expovariate(a_second))

    async def status(self, host):
        answer = await self.fleet.request(host, "/v1/status")
        reply = answer["reply"]
        if reply.get("epoch", -2) >= self.newest["epoch"] and (
            "leaders" in reply or reply["epoch"] > self.newest["epoch"]
        ):
            self.newest = reply
        self.detectors = self.detectors - {host} | {host for server in reply.get("servers", []) if server["detector"]}
        self.fleet.note("status", **answer | {"reply": {key: reply[key] for key in SHOWN if key in reply}})
        if 0 < reply.get("unordered", 0) < 20:
            await self.call("confirmed", host, "/v1/confirmed")
        return reply

    async def read_log(self, host):
        while True:
            process, first = self.fleet.processes.get(host), self.next_entry[host]
            answer = await self.fleet.request(host, f"/v1/log?from={first}")
            entries = answer["reply"].get("entries")
            for entry in entries or []:
                entry.pop("timeline", None)
                self.logged.add(entry.get("bug", "")[:12])
            if entries != []:
                self.fleet.note("log", **answer, first=first, leak=MARK.decode() in json.dumps(answer["reply"]))
            if not entries or process is not self.fleet.processes.get(host):
                return
            self.next_entry[host] = entries[-1]["index"] + 1

    async def follow(self, host):
        for turn in itertools.count():
            if (process := self.fleet.processes.get(host)) and process.poll() is not None:
                self.fleet.note("died", host=host, code=self.fleet.processes.pop(host).returncode)
                self.gone.add(host)
            if host in self.running():
                await self.status(host)
                if turn % 3 == 0:
                    await self.read_log(host)
            await asyncio.sleep(0.3)

    async def welcome(self, host, seconds=1):
        """Asks a host that has just come back about new and revoked bugs, and again just after its 5 s."""
        back = time.time()
        while time.time() < back + seconds and host in self.running():
            for bug in self.recent(), *self.revoked[-1:]:
                await self.check(host, bug)
            await self.status(host)
            await asyncio.sleep(0.02)
        await sleep_until(back + 5.02)
        if host in self.running():
            await self.status(host)
            await self.check(host, self.recent())
