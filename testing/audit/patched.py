"""The service that the audit upgrades: a small copy of `fresh`, whose versions differ but fix no bug."""

import asyncio
import json
import random
import shutil
import subprocess

import inputs
from plan import SERVICES


class Patched:
    NAME, ROUTES = inputs.PATCHED, 1024

    def __init__(self, fleet, request_bytes=65536):
        self.request_bytes = request_bytes
        self.fleet, self.folder, self.versions, self.names = fleet, fleet.work / self.NAME, 0, {}
        # From the last route down, since the first ones share their names with bugs of other services.
        self.bugs = [f"{self.NAME}/{route}" for route in range(self.ROUTES)]

    async def service(self, *words):
        line = [self.fleet.cordon, "service", *words]
        return (await asyncio.to_thread(subprocess.run, line, capture_output=True, text=True, check=True)).stdout

    async def build(self, moved=False):
        """With `moved`, every bug gets another name."""
        self.versions += 1
        folder, harness = self.folder / str(self.versions), (SERVICES / "fresh/harness.c").read_text()
        shutil.copytree(SERVICES / "fresh/benign", folder / "benign")
        harness = harness.replace("EACH_256(GROUP)", "EACH_16(GROUP, group)")
        harness = harness.replace("EACH_256(LISTED)", "EACH_16(LISTED, group)").replace("64 * 256", str(self.ROUTES))
        harness = harness.replace(", group)", ", moved)") if moved else harness
        (folder / "harness.c").write_text(harness.replace("2654435761u + 1", f"2654435761u + {self.versions}"))
        settings = (SERVICES / "fresh/service.toml").read_text().replace("65536", str(self.request_bytes))
        (folder / "service.toml").write_text(settings.replace('"fresh"', f'"{self.NAME}"'))
        await self.service("build", folder)
        return folder

    async def enrol(self):
        """Also learns each bug's name, which commands take. The versions do not move the bugs, so they share names."""
        folder = await self.build()
        self.building = asyncio.create_task(self.build())
        await self.learn_names(folder)
        await self.fleet.command("enrol", folder)

    async def learn_names(self, folder):
        bugs = [f"{self.NAME}/{route}" for route in range(self.ROUTES)]
        replays = await self.service("replay", folder, *map(self.request, bugs))
        self.names = {bug: json.loads(line)["faults"][0]["bug"][:12] for bug, line in zip(bugs, replays.splitlines())}

    async def next_version(self):
        folder = await self.building
        self.building = asyncio.create_task(self.build())
        return folder

    def next_bug(self):
        return self.bugs.pop()

    def request(self, bug):
        file = self.folder / f"request-{bug.split('/')[1]}"
        file.write_bytes(inputs.attack(random.Random(bug), bug, False))
        return file
