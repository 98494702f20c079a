"""Attacks a protected server, and counts the requests that its other clients lose or get a wrong reply to.

A detector on one host first earns the signatures. The measured server runs on another host and is no detector, so it
stops only what the fleet has certified. A server that dies is started again at once.
"""
import asyncio
import itertools
import json
import random
import time
from collections import Counter
from functools import partial

import clients
import hosts
from driver import outcomes
from protected import Protected
from servers import Guarded

CLIENTS = 50
ATTACKS_A_SECOND = 100
REQUESTS_A_SECOND = 5000
# An attacker keeps its side open for this long, so that the server does not close the connection for that reason.
LINGER_S = 0.2
# Variants of each bug that the detector sees, and how long the fleet gets for the last of its signatures.
DETECTED_VARIANTS = 20
SETTLE_S = 3
OUTCOMES = ["blocked", "rewound", "recovered", "ran_on", "worker_ended", "undecided"]


def variants(example: Protected, bug: str, purpose: str, count: int, prefix: bytes = b"") -> list[list[bytes]]:
    rng = random.Random(f"{example.options.seed} {purpose} {bug}")
    return [clients.pipelined([prefix, *example.generate(example.bugs[bug], rng)]) for _ in range(count)]


def await_service(server: Guarded) -> None:
    """PostgreSQL and BIND take requests before they serve them. A refusal may never end as a right reply does."""
    script = partial(server.recipe.bystander, server.example)
    for patience_s in (0.05 * 2 ** turn for turn in range(9)):
        asking = clients.bystand(server.bystanders_endpoint, script, [time.monotonic()], patience_s)
        if asyncio.run(asking)["right"]:
            return
        time.sleep(patience_s)
    raise RuntimeError(f"the server in {server.root} serves nobody")


def earn_signatures(example: Protected, api: str) -> None:
    """Each variant meets a fresh detector, whose record holds no other attack."""
    for bug in example.bugs:
        for variant in variants(example, bug, "detected", DETECTED_VARIANTS):
            with Guarded(example, "detector", api, "always") as detector:
                await_service(detector)
                detector.send(variant)
                time.sleep(LINGER_S)
    time.sleep(SETTLE_S)


async def attack(server: Guarded, variant: list[bytes], delay_s: float) -> None:
    await asyncio.sleep(delay_s)
    await clients.converse(server.endpoint, variant, LINGER_S)


async def besiege(example: Protected, server: Guarded, attacks: list[list[bytes]]) -> Counter[str]:
    requests, began = len(attacks) * REQUESTS_A_SECOND // ATTACKS_A_SECOND, time.monotonic()
    step = REQUESTS_A_SECOND // getattr(example.recipe, "REQUESTS_A_SECOND", REQUESTS_A_SECOND)
    times = [began + index / REQUESTS_A_SECOND for index in range(0, requests, step)]
    bystand = partial(clients.bystand, server.bystanders_endpoint, partial(example.recipe.bystander, example))
    bystanders = asyncio.gather(*(bystand(times[client::CLIENTS]) for client in range(CLIENTS)))
    attackers = [attack(server, variant, index / ATTACKS_A_SECOND) for index, variant in enumerate(attacks)]
    everyone = asyncio.gather(bystanders, *attackers)
    while not everyone.done():
        server.revive()
        await asyncio.sleep(0.005)
    await everyone
    return sum(await bystanders, Counter[str]())


def measure(example: Protected, api: str, bug: str, prefix: bytes) -> bool:
    count = ATTACKS_A_SECOND * example.options.seconds
    attacks, before = variants(example, bug, "unseen", count, prefix), outcomes(api)
    with Guarded(example, "besieged", api, "never") as server:
        await_service(server)
        tally = asyncio.run(besiege(example, server, attacks))
        time.sleep(SETTLE_S / 2)
        server.revive()
    faults = outcomes(api) - before
    print(json.dumps({"bug": bug, "prefix": prefix.decode(), "attacks": count, "deaths": server.starts - 1,
                      **{key: tally[key] for key in ("right", "wrong", "lost")},
                      **{key: faults[key] for key in OUTCOMES}}), flush=True)
    return faults["blocked"] + faults["ran_on"] > 0 and server.starts == 1 and tally["right"] == tally.total()


def run(example: Protected) -> bool:
    """Each bug is tried as it is, and after each of the recipe's evasions."""
    with hosts.fleet(example.cordon, example.work / "fleet", example.service) as apis:
        earn_signatures(example, apis[0])
        cases = itertools.product([b"", *example.recipe.EVASIONS], example.bugs)
        return all([measure(example, apis[-1], bug, prefix) for prefix, bug in cases])
