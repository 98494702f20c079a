"""What the directed steps have in common. Each has a fleet of its own, and says what it expects of which row."""

import asyncio
import random
import time
from contextlib import asynccontextmanager

import inputs
from steps import Stuck

from promises.lab import LabFleet

PATIENCE = 30  # Seconds to wait for what has no deadline.


def bug(route):
    """A request that trips this bug of `fresh`."""
    return inputs.route(route, 16)


HARMLESS, PLAIN_ALLOW = inputs.route(1, 0), {"verdict": "allow"}


class Stage:
    def __init__(self, cordon, out, seed):
        self.fleet, self.rng, self.port = LabFleet(cordon, out), random.Random(seed), 20_000
        self.services = out / "services"

    async def up(self, hosts=8, seats=4, services=("fresh",), *options):
        """Returns the members and the other hosts."""
        await self.fleet.up(hosts, seats, services, *options)
        return await self.split(self.fleet.hosts[0])

    async def split(self, asked):
        members = (await self.status(asked))["committee"]
        return members, [host for host in self.fleet.hosts if host not in members]

    def expect(self, rows, held, breach):
        """Records one observation for each of these rows, which have spaces between them."""
        for row in rows.split():
            self.fleet.note("expected", row=row, held=bool(held), breach=None if held else str(breach))
        return held

    async def call(self, host, path, body=None):
        answer = await self.fleet.request(host, path, body)
        self.fleet.note("call", path=path, body=(body or b"")[-32:].hex(), size=len(body or b""), **answer)
        return answer

    async def status(self, host):
        return (await self.call(host, "/v1/status"))["reply"]

    async def check(self, host, body, service="fresh", report=False):
        return (await self.call(host, f"/v1/services/{service}/check" + "?report=false" * (not report), body))["reply"]

    async def blocks(self, host, body, service="fresh"):
        return (await self.check(host, body, service)).get("verdict") == "block"

    async def detect(self, host, body, service="fresh"):
        """The status code, or "kept" for a 429 with which the host has taken the input all the same."""
        answer = await self.call(host, f"/v1/services/{service}/detections", body)
        return "kept" if "kept" in answer["reply"] else answer["code"]

    async def log(self, host):
        entries = []
        while page := (await self.call(host, f"/v1/log?from={len(entries) + 1}"))["reply"].get("entries"):
            entries += page
        return entries

    async def comes(self, condition, seconds=PATIENCE):
        """Whether `await condition()` was true in answer to a call made in time."""
        end = time.time() + seconds
        while time.time() < end:
            if await condition():
                return True
            await asyncio.sleep(0.05)
        return False

    async def everywhere(self, body, service="fresh", hosts=None, seconds=PATIENCE):
        """Whether every running host comes to block this request."""

        async def blocked():
            return all(
                await asyncio.gather(*(self.blocks(host, body, service) for host in hosts or self.fleet.processes))
            )

        return await self.comes(blocked, seconds)

    async def certify(self, host, body, service="fresh"):
        """Has this host detect the request, and waits until every running host has its entry, which it returns."""

        async def logged():
            return all(["entry" in await self.check(other, body, service) for other in list(self.fleet.processes)])

        await self.detect(host, body, service)
        if not await self.comes(logged):
            raise Stuck(f"a bug of {service} reaches every log")
        return (await self.check(host, body, service))["entry"]

    async def command(self, *words):
        return await self.fleet.run_command(*words)

    async def must(self, *words):
        if (done := await self.command(*words)).returncode:
            raise Stuck(f"cordon {words[0]} succeeds: {done.stderr}{done.stdout}")
        return done.stdout

    async def override(self, host, *words, must=False):
        config = self.fleet.out / f"lab/hosts/{host}/agent.toml"
        return await self.fleet.run("override", "--config", config, *words, must=must)

    async def restart(self, hosts, disk="kept"):
        await self.fleet.kill(hosts)
        await self.fleet.on_disks(self.fleet.lose_disk, hosts, disk)
        await self.fleet.start(hosts)

    def configure(self, service, lines):
        """Adds to the service.toml of this stage's copy of a service, before the fleet is founded."""
        with open(self.services / service / "service.toml", "a") as settings:
            print(lines, file=settings)

    @asynccontextmanager
    async def running(self, *words):
        """Runs `cordon` inside the `async with`, and gives the file that has what it prints."""
        with open(output := self.fleet.out / f"{words[0]}-{self.new_port()}.log", "w") as file:
            process = await asyncio.create_subprocess_exec(
                self.fleet.cordon, *map(str, words), stdout=file, stderr=file
            )
        try:
            await asyncio.sleep(1)
            yield output
        finally:
            if process.returncode is None:
                process.kill()
            await process.wait()

    def new_port(self):
        self.port += 1
        return self.port

    def socket_of(self, host):
        return str(self.fleet.work / f"{host}/api.sock")
