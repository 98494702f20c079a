"""The servers' clients, honest or not. They note what they sent and what came back, and decide nothing.

None of them hands an input to an agent, so every signature of `tally` comes from a server's own detection.
"""

import asyncio
import random
import time

from promises.servers import tally
from promises.servers.process import PATIENCE, Server
from promises.servers.tally import AFTER, BEFORE, INSIDE, SLOTS, Request, zipf

IDLE_MAX = 12  # Connections that stay open to each server, so that an attack has bystanders in every thread.


class Users:
    def __init__(self, fleet, seed):
        self.fleet, self.rng = fleet, random.Random(f"{seed} users")
        self.servers, self.builds, self.names = {}, [], {}
        self.unused, self.known, self.revoked = self.rng.sample(range(tally.BUGS), tally.BUGS), [], []

    async def start(self, detect):
        """`detect` gives `--detect` for each host that runs the server."""
        self.builds.append(await tally.build(self.fleet, tally.NAME, "-O2"))
        self.names = await tally.names(self.fleet, self.unused)
        if await self.fleet.command("enrol", self.builds[0]) or await self.fleet.command("status", "--wait"):
            raise RuntimeError("the fleet did not enrol the server")
        self.servers = {host: Server(self.fleet, host, how) for host, how in detect.items()}
        await asyncio.gather(*(server.start(self.builds[0]) for server in self.servers.values()))

    async def stop(self):
        for server in self.servers.values():
            await server.kill()

    def listening(self):
        return [server for server in self.servers.values() if server.is_listening]

    async def talk(self, server, *writes, split=False):
        """Each of `writes` is the requests that go in one packet, each with the fields that its note gets."""
        start, connection, is_whole = server.starts, None, True
        if server.idle and self.rng.random() < 0.9:
            connection = server.idle.pop(self.rng.randrange(len(server.idle)))
        for requests in writes:
            sent, data, written = time.time(), "".join(str(request) for request, _ in requests).encode(), None
            for request, fields in requests:
                reply, error = None, None
                try:
                    async with asyncio.timeout(PATIENCE):
                        connection = connection or await asyncio.open_connection("127.0.0.1", server.port)
                        written = written or await send(connection[1], data, split)
                        reply = [int(word) for word in (await connection[0].readuntil()).split()]
                except (OSError, EOFError) as failure:
                    error, is_whole = type(failure).__name__, False
                fields = fields | {"sent": sent, "written": written, "request": request, "reply": reply, "error": error}
                self.fleet.note("asked", host=server.host, start=start, key=request.key, **fields)
            if not is_whole:
                break
        if is_whole and server.is_listening and server.starts == start and len(server.idle) < IDLE_MAX:
            server.idle.append(connection)
        elif connection:
            connection[1].close()

    def legitimate(self):
        """Often the last byte of an object that has a signature, or a harmless read just past it."""
        rng = self.rng
        number = rng.choice(self.known[-8:] if self.known and rng.random() < 0.7 else range(tally.BUGS))
        inside = rng.choice([tally.STORE, tally.FILL]), rng.choice([SLOTS - 1, rng.randrange(SLOTS)])
        way = rng.choices([inside, (tally.GLANCE, SLOTS), (tally.SKIM, SLOTS)], [8, 1, 1])[0]
        order = rng.choice([BEFORE, INSIDE, AFTER])
        return Request(order, zipf(rng, range(tally.KEYS)), number, *way), {"bug": None}

    async def use(self, server=None):
        if server := server or (self.listening() and zipf(self.rng, self.listening())):
            await self.talk(server, [self.legitimate() for _ in range(self.rng.choice([1, 1, 1, 4]))])

    async def attack(self, server, number, why="variant"):
        """It comes alone, in two packets, or in one packet behind a legitimate request.

        A `late` attack trips its bug after it has released a lock. If another thread has taken that, the request
        cannot be undone, and may rightly be run to its end on an enlarged object.
        """
        rng, is_first = self.rng, why == "first"
        order = AFTER if why == "late" else rng.choice([BEFORE, INSIDE])
        way = tally.DETECTED if why == "outbreak" else rng.choice(tally.VARIANTS)
        request = Request(order, zipf(rng, range(tally.KEYS)), number, *way)
        attack, before = attacking(request, why), [(tally.preparing(number), {"bug": None})]
        if not is_first and rng.random() < 0.25:
            await self.talk(server, before + attack)
        else:
            await self.talk(server, *[before] * (tally.kind(number) == "freed"), attack, split=rng.random() < 0.25)

    async def sweep(self, number):
        await asyncio.gather(*(self.attack(server, number) for server in self.listening()))

    async def restart(self, server):
        """Attacks are waiting for the new server by the time that it has forked its workers."""
        await server.kill()
        await server.start(self.builds[-1])
        numbers = self.known[:1] + self.known[-6:] + self.revoked[-1:]
        await asyncio.gather(*(self.attack(server, number, "first") for number in numbers))


def attacking(request, why):
    bug, fault = tally.label(request.number), tally.label(request.number, request.way)
    return [(request, {"bug": bug, "fault": fault, "why": why})]


async def send(writer, data, split):
    if split:
        writer.write(data[:3])
        await asyncio.sleep(0.005)
    writer.write(data[3 * split :])
    return time.time()
