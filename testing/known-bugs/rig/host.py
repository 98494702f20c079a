"""One agent: its process, its folders and its API."""

import fcntl
import json
import os
import re
import signal
from contextlib import suppress
from pathlib import Path

import driver
from rig.program import CORDON, PATIENCE, wait_for


class Host:
    """A request is for `service`, unless the call names another."""

    def __init__(self, home, api, name, address, service, pid=None):
        self.home, self.api, self.name, self.address, self.service = home, str(api), name, address, service
        self.config, self.data, self.keys = home / "agent.toml", home / "data", home / "keys"
        self.id = int(re.search(r"(?m)^host = (\d+)", self.config.read_text())[1])
        self.pid = pid

    def call(self, path, body=None, timeout=PATIENCE):
        return driver.call(self.api, path, body, timeout)

    def status(self, **options):
        return self.call("/v1/status", **options)[1]

    def is_ready(self):
        return self.status().get("ready", False)

    def height(self):
        return self.status().get("height", 0)

    def log(self):
        entries = []
        while page := self.call(f"/v1/log?from={len(entries) + 1}")[1].get("entries"):
            entries += page
        return entries

    def detect(self, request, service=None):
        return self.call(f"/v1/services/{service or self.service}/detections", request)

    def keeps(self, request):
        """Hands in a detection, and returns whether the host has taken it, confirmed or not."""
        code, reply = self.detect(request)
        return code in (200, 202) or reply.get("kept", False)

    def check(self, request, service=None, report=False, **options):
        """The guard's reply. With `report`, the guard may report a new fault. It asks again if that is `busy`."""
        query = "" if report else "?report=false"
        path = f"/v1/services/{service or self.service}/check{query}"
        return wait_for(lambda: (answer := self.call(path, request, **options))[1].get("reason") != "busy" and answer)[1]

    def verdict(self, request, service=None, report=False):
        """Like `check`, but waits until the host can give a verdict. A slow machine can isolate it for a moment."""

        def settled():
            reply = self.check(request, service, report)
            return "verdict" in reply and reply.get("reason") != "isolated" and reply

        return wait_for(settled)

    def blocks(self, request, service=None):
        return self.check(request, service).get("verdict") == "block"

    def start(self, prefix=(), **options):
        self.process = driver.start_agent(CORDON, self.config, prefix, **options)
        self.pid = self.process.pid

    def said(self):
        return (self.home / "agent.log").read_text()

    def signal(self, number):
        if self.pid:
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def is_alive(self):
        """A process keeps its sockets and its locks until its last thread has gone."""
        try:
            status = Path(f"/proc/{self.pid}/status").read_text()
        except OSError:
            return False
        return "State:\tZ" not in status or "Threads:\t1\n" not in status

    def kill(self):
        self.signal(signal.SIGKILL)
        wait_for(lambda: not self.is_alive(), every=0.002)
        self.pid = None

    def stop(self):
        """Stops the agent cleanly, so that all it knows is on its disk."""
        self.signal(signal.SIGTERM)
        wait_for(lambda: not self.is_alive())
        self.pid = None

    def restart(self, **settings):
        """Restarts the agent with these values in its agent.toml, and waits until it is ready."""
        self.kill()
        kept = [line for line in self.config.read_text().splitlines() if line.split(" = ")[0] not in settings]
        changed = [f"{name} = {json.dumps(value)}" for name, value in settings.items()]
        self.config.write_text("\n".join(changed + kept) + "\n")
        self.start()
        wait_for(self.is_ready)

    def hold_up_module(self, service):
        """Makes this host's compilation of the service in that folder wait, until the returned file is closed."""
        cache = self.home / "own-code"
        self.restart(code_cache=str(cache))
        lock = open(cache / next((service / "build").glob("*.module")).with_suffix(".lock").name, "w")
        fcntl.flock(lock, fcntl.LOCK_EX)
        return lock

    def pin(self, core):
        driver.pin(self.pid, [core])

    def memory_megabytes(self, field="VmRSS"):
        return driver.memory_kib(self.pid, field) / 1024
