"""Compares two builds of a server under the very first attack, which may find it quiet.

One is the usual build, and the other has the options of `--rival`, by which it checks everywhere. Each bug has a fleet of
its own, and the signatures of one attack on a detector. Each variant then meets a fresh server of each build, which other
clients have used and go on using.
"""
import asyncio
import json
import random
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import clients
import containment
import driver
import hosts
from protected import Protected
from servers import Guarded

WARMING_REQUESTS = 150
BYSTANDERS = 4
BYSTANDERS_GAP_S = 0.002
LINGER_S = 0.06
SIGNATURE_S = 5
# A variant that has not been counted by then was not stopped.
COUNT_S = 2
LEVEL_QUIET = 3


def build_rival(example: Protected) -> Path:
    patches = [author / "bugs.patch" for author in example.authors]
    patches += [] if example.options.no_hook else list(example.folder.glob("hook.patch"))
    variables = {"CC": f"{example.cordon} cc {example.options.rival}",
                 "CXX": f"{example.cordon} c++ {example.options.rival}",
                 "CORDON_SERVICE": str(example.service / "service.toml")}
    example.build(example.work / "rival-build", variables, patches, [example.cordon])
    return Path(shutil.copy(example.work / "rival-build" / example.program.name, example.work / "rival"))


def earn_signature(example: Protected, api: str, bug: str) -> None:
    """An author's `DETECTED` may give the detector another kind of attack than the variants are."""
    generator, rng = getattr(example.inputs, "DETECTED", {}).get(bug, example.bugs[bug]), random.Random(bug)
    for _ in range(containment.DETECTED_VARIANTS):
        with Guarded(example, "detector", api, "always") as detector:
            detector.send(example.generate(generator, rng))
            if driver.within(SIGNATURE_S, lambda: detector.signatures() > 0):
                return time.sleep(containment.SETTLE_S)
    raise RuntimeError(f"{bug} got no signature")


def level_offset(program: Path) -> int:
    """Where the program has its `enum cordon_level`."""
    symbols = subprocess.run(["nm", program], check=True, capture_output=True, text=True).stdout.splitlines()
    return next(int(line.split()[0], 16) for line in symbols if line.endswith(" cordon_level"))


def is_quiet(server: Guarded, offset: int) -> bool:
    process = Path(f"/proc/{server.process.pid}")
    program = str((process / "exe").resolve())
    first_mapping = next(line for line in (process / "maps").read_text().splitlines() if line.endswith(program))
    with open(process / "mem", "rb", buffering=0) as memory:
        memory.seek(int(first_mapping.partition("-")[0], 16) + offset)
        return memory.read(1)[0] == LEVEL_QUIET


async def meet(example: Protected, server: Guarded, offset: int, variant: list[bytes]) -> Counter[str]:
    """Every client connects first, since a new connection may itself make the server alert."""
    links, warmed, is_over = [await server.endpoint.connect()], asyncio.Event(), False

    class Connected(clients.Endpoint):
        async def connect(self) -> clients.Link:
            return links.pop() if links else await super().connect()

    def times() -> Iterator[float]:
        yield from [0] * WARMING_REQUESTS
        warmed.set()
        while not is_over:
            yield time.monotonic() + BYSTANDERS_GAP_S

    # An attack may empty the server, and so spoil the counters of a bystander that has state.
    script = partial(getattr(example.recipe, "stateless_bystander", example.recipe.bystander), example)
    others = asyncio.gather(*(clients.bystand(server.bystanders_endpoint, script, times()) for _ in range(BYSTANDERS)))
    await warmed.wait()
    tally = Counter(quiet=int(is_quiet(server, offset)))
    await clients.converse(Connected(*server.endpoint), variant, LINGER_S)
    is_over = True
    tally = sum(await others, tally)
    tally["ended"] = not await clients.is_answered(server.endpoint, example.recipe.PROBE, clients.REPLY_TIMEOUT_S)
    return tally


def stops_since(api: str, before: Counter[str]) -> set[str]:
    return set(driver.outcomes(api) - before) & {"blocked", "ran_on"}


def measure(example: Protected, api: str, program: Path, variants: list[list[bytes]]) -> Counter[str]:
    tally, offset = Counter[str](), level_offset(program)
    for variant in variants:
        before, server = driver.outcomes(api), Guarded(example, "attacked", api, "never")
        server.command[server.command.index(example.program)] = program
        with server:
            tally += asyncio.run(meet(example, server, offset, variant))
            stops = driver.within(COUNT_S, partial(stops_since, api, before)) or set()
        tally.update(stopped=bool(stops), ran_on="ran_on" in stops)
    return tally


def compare(example: Protected, rival: Path, bug: str) -> bool:
    prefixes = [b"", *example.recipe.EVASIONS]
    count = max(example.options.variants // len(example.bugs) // len(prefixes), 1)
    variants = [it for start in prefixes for it in containment.variants(example, bug, f"first {start!r}", count, start)]
    with hosts.fleet(example.cordon, example.work / "fleet", example.service) as apis:
        earn_signature(example, apis[0], bug)
        usual, other = (measure(example, apis[-1], program, variants) for program in (example.program, rival))
    for build, tally in ("usual", usual), ("rival", other):
        counts = {key: int(tally[key]) for key in ("quiet", "stopped", "ran_on", "ended", "right", "wrong", "lost")}
        print(json.dumps({"bug": bug, "build": build, "variants": len(variants), **counts}), flush=True)
    # A process that has ended takes the other clients' requests with it.
    harms = ["ended", "wrong", "ran_on"] + ([] if other["ended"] else ["lost"])
    return usual["stopped"] >= other["stopped"] > 0 and all(usual[key] <= other[key] for key in harms)


def run(example: Protected) -> bool:
    """Returns whether the usual build stops and undoes as many variants as the rival, and ends no more processes."""
    rival = build_rival(example)
    return all([compare(example, rival, bug) for bug in example.bugs])
