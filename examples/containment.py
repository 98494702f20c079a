"""Attacks a protected server, and counts the requests that its other clients lose or get a wrong reply to.

A detector on one host first earns the signatures. The measured server runs on another host and is no detector, so it
stops only what the fleet has certified. A server that dies is started again at once.
"""
import asyncio
import itertools
import json
import random
import re
import shutil
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import hosts
import native
from protected import Protected

CLIENTS = 50
ATTACKS_A_SECOND = 100
REQUESTS_A_SECOND = 5000
REPLY_TIMEOUT_S = 10
# An attacker keeps its side open for this long, so that the server does not close the connection for that reason.
LINGER_S = 0.2
# Variants of each bug that the detector sees, and how long the fleet gets for the last of its signatures.
DETECTED_VARIANTS = 20
SETTLE_S = 3
OUTCOMES = ["blocked", "rewound", "recovered", "quarantined", "worker_ended", "undecided"]


class Server:
    """The protected program under `cordon run`, in a folder of its own."""

    def __init__(self, example: Protected, api: str, detect: str) -> None:
        self.port, self.starts = native.free_port(), 0
        self.root = example.work / "running" / f"detect-{detect}"
        shutil.rmtree(self.root, ignore_errors=True)
        self.root.mkdir(parents=True)
        example.recipe.configure(example, self.root, self.port)
        self.command = [example.options.cordon, "run", example.name, "--api", api, "--detect", detect, "--",
                        example.program, *example.recipe.ARGUMENTS]
        self.start()

    def start(self) -> None:
        self.starts += 1
        with open(self.root / "output", "a") as output:
            self.process = subprocess.Popen(self.command, cwd=self.root, stdout=output, stderr=output)

    def revive(self) -> None:
        if self.process.poll() is not None:
            self.start()


@contextmanager
def running(example: Protected, api: str, detect: str) -> Iterator[Server]:
    server = Server(example, api, detect)
    try:
        native.wait_for(server.port, server.process)
        yield server
    finally:
        server.process.kill()
        server.process.wait()


def outcomes(api: str) -> Counter[str]:
    """What the host's servers have done about faults so far."""
    with socket.socket(socket.AF_UNIX) as agent:
        agent.connect(api)
        agent.sendall(b"GET /metrics HTTP/1.1\r\nHost: cordon\r\nConnection: close\r\n\r\n")
        metrics = agent.makefile().read()
    found = re.findall(r'^cordon_server_faults\S*outcome="(\w+)"\S* (\d+)', metrics, re.M)
    return Counter({outcome: int(count) for outcome, count in found})


def variants(example: Protected, bug: str, purpose: str, count: int) -> list[bytes]:
    rng = random.Random(f"{example.options.seed} {purpose} {bug}")
    return [b"".join(example.generate(example.bugs[bug], rng)) for _ in range(count)]


def earn_signatures(example: Protected, api: str) -> None:
    """Each variant meets a fresh detector, whose record holds nothing else."""
    for bug in example.bugs:
        for variant in variants(example, bug, "detected", DETECTED_VARIANTS):
            with running(example, api, "always") as detector, suppress(OSError):
                native.talk(detector.port, [variant])
                time.sleep(LINGER_S)
    time.sleep(SETTLE_S)


async def attack(port: int, variant: bytes, delay_s: float) -> None:
    await asyncio.sleep(delay_s)
    with suppress(OSError):
        _, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(variant)
        await asyncio.sleep(LINGER_S)
        writer.close()


async def bystand(example: Protected, port: int, client: int, seconds: int, tally: Counter[str]) -> None:
    """Sends requests on one connection, whose replies it knows exactly. After a failure it starts afresh."""
    gap_s, began = CLIENTS / REQUESTS_A_SECOND, time.monotonic()
    streams = None
    for turn in range(round(seconds / gap_s)):
        await asyncio.sleep(began + (turn + client / CLIENTS) * gap_s - time.monotonic())
        try:
            if not streams:
                streams = await asyncio.open_connection("127.0.0.1", port)
                exchanges = example.recipe.bystander(example, f"{client}-{turn}-{time.time_ns()}")
            request, ending, expected = next(exchanges)
            streams[1].write(request)
            reply = await asyncio.wait_for(streams[0].readuntil(ending), REPLY_TIMEOUT_S)
            outcome = "right" if re.fullmatch(expected, reply, re.S) else "wrong"
        except (OSError, EOFError, asyncio.LimitOverrunError):
            outcome = "lost"
        tally[outcome] += 1
        if outcome != "right" and streams:
            streams[1].close()
            streams = None
    if streams:
        streams[1].close()


async def besiege(example: Protected, server: Server, attacks: list[bytes]) -> Counter[str]:
    tally: Counter[str] = Counter()
    seconds = len(attacks) // ATTACKS_A_SECOND
    everyone = asyncio.gather(
        *(attack(server.port, variant, index / ATTACKS_A_SECOND) for index, variant in enumerate(attacks)),
        *(bystand(example, server.port, client, seconds, tally) for client in range(CLIENTS)))
    while not everyone.done():
        server.revive()
        await asyncio.sleep(0.005)
    await everyone
    return tally


def measure(example: Protected, api: str, bug: str, prefix: bytes) -> bool:
    count = ATTACKS_A_SECOND * example.options.seconds
    attacks = [prefix + variant for variant in variants(example, bug, "unseen", count)]
    before = outcomes(api)
    with running(example, api, "never") as server:
        tally = asyncio.run(besiege(example, server, attacks))
        time.sleep(SETTLE_S / 2)
        server.revive()
    faults = outcomes(api) - before
    print(json.dumps({"bug": bug, "prefix": prefix.decode(), "attacks": count, "deaths": server.starts - 1,
                      **{key: tally[key] for key in ("right", "wrong", "lost")},
                      **{key: faults[key] for key in OUTCOMES}}), flush=True)
    return faults["blocked"] > 0 and server.starts == 1 and tally["right"] == tally.total()


def run(example: Protected) -> bool:
    """Each bug is tried as it is, and after each of the recipe's evasions."""
    with hosts.fleet(example.options.cordon, example.work / "fleet", example.service) as apis:
        earn_signatures(example, apis[0])
        cases = itertools.product([b"", *example.recipe.EVASIONS], example.bugs)
        return all([measure(example, apis[-1], bug, prefix) for prefix, bug in cases])
