"""Runs an example's server: under `cordon run`, or built with AddressSanitizer as the ground truth."""
import asyncio
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cached_property
from itertools import islice
from pathlib import Path
from types import ModuleType
from typing import Any, Self

import clients
import driver
import native
from protected import Generator, Protected

# A client of `send` keeps its side open until the server has been quiet for this long.
LINGER_S = 0.03
# A generator may be wrong about what AddressSanitizer reports, but not this many times in a row.
MISSES_MAX = 200
SURVEYED_INPUTS = 20
# An agent's log names a bug by this many hexadecimal digits.
SHORT_NAME_DIGITS = 12


class Server:
    """A server in a folder of its own, with its back end if the recipe has one."""

    def __init__(self, example: Protected, label: str, command: list[str | Path], programs: Path) -> None:
        """`command` starts the server's program, which is in the folder `programs`."""
        self.example, self.recipe, self.starts = example, example.recipe, 0
        self.port, self.root = native.free_port(), example.work / "running" / label
        self.command = [*surroundings(self.recipe), *command, programs / example.program_path]
        self.command += example.arguments(self.port, self.root)
        self.programs = programs
        self.environment = dict(os.environ)
        transport = getattr(self.recipe, "TRANSPORT", "tcp")
        self.endpoint = clients.Endpoint(transport, self.port)
        self.bystanders_endpoint = clients.Endpoint(getattr(self.recipe, "BYSTANDERS_TRANSPORT", transport), self.port)

    def __enter__(self) -> Self:
        shutil.rmtree(self.root, ignore_errors=True)
        self.root.mkdir(parents=True)
        # A master's configuration finds its workers through this link.
        (self.root / "programs").symlink_to(self.programs)
        self.recipe.configure(self.example, self.root, self.port)
        has_back_end = hasattr(self.recipe, "BACK_END")
        self.back_end = self.spawn([*self.recipe.BACK_END, str(self.port)]) if has_back_end else None
        self.start()
        try:
            native.wait_for(self.port, self.process)
            if self.back_end:
                native.wait_for(self.port, self.back_end, self.recipe.BACK_END_ADDRESS)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for process in filter(None, [self.process, self.back_end]):
            end(process)

    def spawn(self, command: list[str | Path]) -> subprocess.Popen[bytes]:
        with open(self.root / "output", "a") as output:
            return subprocess.Popen(command, cwd=self.root, env=self.environment, stdin=subprocess.DEVNULL,
                                    stdout=output, stderr=output, start_new_session=True)

    def start(self) -> None:
        self.starts += 1
        self.process = self.spawn(self.command)

    def restart(self) -> None:
        end(self.process)
        # Workers may hold the port for a moment after their master has gone.
        while not is_free(self.port):
            time.sleep(0.001)
        self.start()

    def revive(self) -> None:
        if self.process.poll() is not None:
            self.restart()

    def send(self, messages: list[bytes]) -> None:
        """Sends one input, and returns once the server answers again. It is restarted if the input ended it."""
        asyncio.run(clients.converse(self.endpoint, messages, getattr(self.recipe, "LINGER_S", LINGER_S)))
        deadline = time.monotonic() + native.TIMEOUT_S
        while not asyncio.run(clients.is_answered(self.endpoint, self.recipe.PROBE, 1)):
            if time.monotonic() > deadline:
                raise RuntimeError(f"the server in {self.root} no longer answers")
            self.revive()
            time.sleep(0.005)


class Sanitized(Server):
    """The build with AddressSanitizer, which says what trips a bug and what is legitimate."""

    def __init__(self, example: Protected) -> None:
        super().__init__(example, "sanitized", [], example.sanitized)
        options = [native.SANITIZER_OPTIONS, *getattr(self.recipe, "SANITIZER_OPTIONS", [])]
        self.environment["ASAN_OPTIONS"] = ":".join([*options, f"log_path={self.root}/reports/report"])

    def start(self) -> None:
        (self.root / "reports").mkdir(exist_ok=True)
        # A worker may run as another user.
        (self.root / "reports").chmod(0o777)
        super().start()

    def report(self, messages: list[bytes]) -> str | None:
        """Returns the place at which AddressSanitizer stops this input, if it does."""
        starts = self.starts
        self.send(messages)
        text = ""
        for file in (self.root / "reports").iterdir():
            text += file.read_text()
            file.unlink()
        if text and self.starts == starts:
            self.restart()
            native.wait_for(self.port, self.process)
        return " ".join(re.findall(r"\+(0x\w+)\)", text)[:2]) if "ERROR: AddressSanitizer" in text else None

    def reports(self, generator: Generator, seed: str) -> Iterator[tuple[list[bytes], str | None]]:
        rng = random.Random(f"{self.example.options.seed} {seed}")
        while True:
            messages = self.example.generate(generator, rng)
            yield messages, self.report(messages)

    def draw(self, generator: Generator, seed: str, is_wanted: Callable[[str | None], bool]) -> Iterator[list[bytes]]:
        misses = 0
        for messages, place in self.reports(generator, seed):
            misses = 0 if is_wanted(place) else misses + 1
            if misses == MISSES_MAX:
                raise RuntimeError(f"AddressSanitizer disagrees with the generator for {seed}")
            if not misses:
                yield messages

    def legitimate(self) -> Iterator[list[bytes]]:
        return self.draw(self.example.inputs.legitimate, "legit", lambda place: place is None)

    def variants(self, bug: str) -> Iterator[list[bytes]]:
        """One author's variant may trip another's bug first. It then says nothing about its own, and is left out."""
        own = self.places[bug]
        others = {place for seen in self.places.values() for place in seen if seen[place] > 2 * own[place]}
        return self.draw(self.example.bugs[bug], bug, lambda place: place is not None and place not in others)

    @cached_property
    def places(self) -> dict[str, Counter[str]]:
        """Where AddressSanitizer stops a sample of each bug's inputs."""
        def survey(bug: str, generator: Generator) -> Counter[str]:
            drawn = islice(self.reports(generator, f"{bug} survey"), MISSES_MAX)
            return Counter(islice((place for _, place in drawn if place), SURVEYED_INPUTS))

        return {bug: survey(bug, generator) for bug, generator in self.example.all_bugs.items()}


class Guarded(Server):
    """The build with `cordon cc`, on the host whose API is at `api`."""

    def __init__(self, example: Protected, label: str, api: str, detect: str) -> None:
        run: list[str | Path] = [example.cordon, "run", example.name, "--api", api, "--detect", detect]
        for worker in getattr(example.recipe, "WORKERS", []):
            run += ["--worker", example.service / worker]
        for pattern in example.recipe.SETTINGS.get("customer_files", []):
            run += ["--customer-files", pattern]
        super().__init__(example, label, [*run, "--"], example.service)
        self.api = api

    def signatures(self) -> int:
        return min((int(it["signatures"]) for it in driver.status(self.api)["servers"]), default=0)

    def armed(self) -> set[str]:
        """The short names of its host's signatures, or none while the server lacks any of those."""
        known = driver.call(self.api, "/v1/confirmed")[1]["signatures"]
        known += driver.call(self.api, "/v1/guarded")[1]["bugs"]
        names = {it["bug"][:SHORT_NAME_DIGITS] for it in known}
        return names if self.signatures() >= len(names) else set()

    def submitted(self, since_us: float) -> set[str]:
        """The short names of the logged signatures for which its host has submitted evidence since then."""
        entries: list[dict[str, Any]] = []
        while page := driver.call(self.api, f"/v1/log?from={len(entries) + 1}")[1]["entries"]:
            entries += page
        own = (it for it in entries if it.get("timeline", {}).get("detected", 0) >= since_us)
        return {it["bug"][:SHORT_NAME_DIGITS] for it in own}

    def faults(self) -> list[str]:
        """The short name of each fault that the server has told its host about, other than short reads."""
        [data] = (it["data"] for it in driver.lab_hosts(self.example.work / "fleet") if it["api"] == self.api)
        lines = Path(data).with_name("agent.log").read_text().split("\n")[:-1]
        records = (json.loads(line) for line in lines if line.startswith("{"))
        return [it["bug"] for it in records if it.get("event") in ("block", "ran_on", "undecided")]


def surroundings(recipe: ModuleType) -> list[str]:
    """The words that give a server its recipe's `MOUNTS` and `USER_ID`, and leave the machine as it is."""
    words = []
    if mounts := getattr(recipe, "MOUNTS", {}):
        steps = "".join(f"mount --bind {source} {place} && " for place, source in mounts.items())
        words += ["unshare", "--mount", "sh", "-c", f'{steps}exec "$@"', "sh"]
    if user := getattr(recipe, "USER_ID", None):
        # A killed server's shared memory then goes with it, and does not keep the next from starting.
        words += ["unshare", "--ipc", f"--map-user={user}", f"--map-group={user}"]
    return words


def rehearse(example: Protected, *sessions: list[bytes]) -> None:
    """Runs a server with throwaway keys under `cordon service watch`, which saves what its workers' back ends say."""
    watch: list[str | Path] = [example.cordon, "service", "watch", "--save", example.service, "--"]
    with Server(example, "rehearsal", watch, example.service) as server:
        for session in sessions:
            server.send(session)
    enrolled = [Path(worker).name for worker in example.recipe.WORKERS]
    for saved in example.service.glob("*.back-ends"):
        if saved.stem not in enrolled:
            saved.unlink()


def end(process: subprocess.Popen[bytes]) -> None:
    """Ends a process that leads its own group, and its workers."""
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def is_free(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) != 0
