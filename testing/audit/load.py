"""What clients and operators do, all through the run. Ticks count from the start, alike on every machine."""

import asyncio
import random
import time

import inputs

BUGS_A_SECOND = 2
CHECKS_A_SECOND = 200
FLOOD = 1100


class Load:
    def __init__(self, fleet, start, large):
        self.fleet, self.plan, self.start, self.large = fleet, fleet.plan, start, large
        self.rng, self.quiet = random.Random(f"{self.plan.seed} {self.plan.place} {time.time()}"), False
        self.revoked, self.aimed = set(), []

    def tick(self):
        return int((time.time() - self.start) * BUGS_A_SECOND)

    def bug(self, tick):
        fixtures = list(inputs.FIXTURES)
        if tick % 7 == 0 and tick // 7 < len(fixtures):
            return fixtures[tick // 7]
        return f"fresh/{tick % (inputs.ROUTES // 2)}"

    def attack(self, bug, reported, size=0):
        data = inputs.attack(self.rng, bug, reported)
        return inputs.padded(self.rng, data, size) if size or self.large and inputs.may_be_large(bug) else data

    async def report(self, host, bug, size=0):
        """A detector that is told to come back later does so, once."""
        # A call is noted with its answer, which a power cut can come before.
        self.fleet.note("detecting", host=host, bug=bug)
        for _ in range(2):
            answer = await self.fleet.post(host, "detections", bug.split("/")[0], bug, self.attack(bug, True, size))
            if not answer["retry"] or "kept" in answer["reply"]:
                break
            await asyncio.sleep(int(answer["retry"]))
        return answer

    async def probe(self, host, bug):
        """Only looks. A guard that reported the variant would hide the loss of a detector's report."""
        return await self.fleet.post(host, "check", bug.split("/")[0], bug, self.attack(bug, False), "?report=false")

    async def outbreaks(self):
        """Most bugs have one reporter. Every fourth is a storm, in which every host reports three variants."""
        while True:
            tick = self.tick() + 1
            await asyncio.sleep(self.start + tick / BUGS_A_SECOND - time.time())
            lone = random.Random(f"{self.plan.seed} {tick}").choice(self.plan.honest)
            for host in self.plan.local * 3 if tick % 4 == 0 else {lone} & set(self.plan.local):
                if not self.quiet:
                    self.fleet.spawn(self.report(host, self.bug(tick)))

    async def flood(self, host, episode, costly):
        """More true bugs than one host can hold, and perhaps as many inputs that use up a replay's budget."""
        for n in range(episode * FLOOD, (episode + 1) * FLOOD):
            self.fleet.spawn(self.report(host, f"fresh/{inputs.ROUTES // 2 + n % (inputs.ROUTES // 2)}"))
            if costly:
                self.fleet.spawn(self.fleet.post(host, "detections", "fresh", None, inputs.COSTLY))
            await asyncio.sleep(0.001)

    async def traffic(self):
        while True:
            await asyncio.sleep(10 / CHECKS_A_SECOND)
            for host in self.rng.choices(self.plan.local, k=10):
                now = self.tick()
                bug = self.bug(self.rng.randint(self.rng.choice([0, max(0, now - 10)]), now))
                if self.aimed and self.rng.random() < 0.5:
                    bug = self.rng.choice(self.aimed[self.rng.choice([0, -2, -1]) :])
                service, body = inputs.legitimate(self.rng, bug)
                call = self.rng.choices(["probe", "check", "detections"], [10, 8, 2])[0]
                self.fleet.spawn(
                    self.probe(host, bug) if call == "probe" else self.fleet.post(host, call, service, None, body)
                )

    async def operate(self):
        """Rotates the committee, and revokes signatures, at moments that have nothing to do with the faults."""
        while True:
            await asyncio.sleep(self.rng.uniform(2, 10))
            if not self.quiet:
                await asyncio.shield(self.fleet.command("rotate"))
            await asyncio.sleep(self.rng.uniform(1, 5))
            bug = self.bug(max(1, self.tick() - 8))
            entry = (await self.probe(self.rng.choice(self.plan.local), bug))["reply"].get("entry")
            if entry and bug not in inputs.FIXTURES and not self.quiet:
                self.revoked.add(bug)
                await asyncio.shield(self.fleet.command("revoke", entry, bug=bug))
                self.fleet.spawn(self.report(self.rng.choice(self.plan.local), bug))
