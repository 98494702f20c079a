"""One host's server under `cordon run`, through all its starts."""

import asyncio
import os
import signal
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from fleet import DYING_WITH_PARENT

from promises.servers import tally

FIRST_PORT, PATIENCE = 7000, 30


class Server:
    def __init__(self, fleet, host, detect):
        """`detect` is "always", "never", or None to leave that to the fleet."""
        self.fleet, self.host, self.detect, self.port = fleet, host, detect, FIRST_PORT + host
        self.api, self.process, self.idle = (fleet.work / f"{host}/api.sock").resolve(), None, []
        self.starts, self.is_listening = 0, False

    def command(self, build):
        words = ["run", tally.NAME, "--api", self.api, *["--detect", self.detect] * bool(self.detect)]
        return [self.fleet.cordon, *words, "--", build / tally.NAME, str(self.port)]

    async def start(self, build):
        line, sent = [*DYING_WITH_PARENT, *self.command(build)], time.time()
        with open(self.fleet.out / "servers.log", "a") as log:
            self.process = await asyncio.create_subprocess_exec(
                *line, stdout=asyncio.subprocess.PIPE, stderr=log, start_new_session=True
            )
        if await asyncio.wait_for(self.process.stdout.readline(), PATIENCE) != b"listening\n":
            raise RuntimeError(f"the server of host {self.host} did not start: see {log.name}")
        self.starts, self.is_listening = self.starts + 1, True
        self.fleet.note("server", host=self.host, sent=sent, detect=self.detect)
        self.fleet.spawn(self.note_exits(self.process))

    async def note_exits(self, process):
        async for line in process.stdout:
            self.fleet.note("worker_ended", host=self.host, code=int(line))
        self.fleet.note("worker_ended", host=self.host, code=await process.wait())

    @contextmanager
    def under(self, harm):
        began = time.time()
        yield
        self.fleet.note("server_fault", host=self.host, harm=harm, began=began)

    async def kill(self):
        self.is_listening = False
        self.hang_up()
        if self.process and self.process.returncode is None:
            self.signal(signal.SIGKILL)
            await self.process.wait()

    def signal(self, number):
        """To the server and its workers. The sidecar has a session of its own."""
        os.killpg(self.process.pid, number)

    def hang_up(self):
        while self.idle:
            self.idle.pop()[1].close()

    def workers(self):
        pid = self.process.pid
        return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]

    def sidecars(self):
        """They are nobody's children, and are known by this host's socket, which no other fleet has."""
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                is_sidecar = (process / "comm").read_text() == "cordon-sidecar\n"
                if is_sidecar and bytes(self.api) in (process / "cmdline").read_bytes().split(b"\0"):
                    found.append(int(process.name))
        return found

    def tables(self):
        """The package has this folder in /run, so a reboot empties it."""
        return self.api.with_name(self.api.name + ".tables")
