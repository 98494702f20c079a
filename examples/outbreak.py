"""Attacks a running detector with each bug, and then sends unseen variants to the fleet's other servers."""
import asyncio
import itertools
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

import clients
import hosts
from driver import outcomes, within
from protected import Protected
from servers import Guarded, Sanitized

CONFIRMED_WITHIN_S = 15
# A sidecar sends its server's counts once a second.
COUNTED_WITHIN_S = 1.5
BYSTANDERS_GAP_S = 0.01
BLOCKED_ATTACKS_MAX = 5


def stand_by(server: Guarded, over: threading.Event) -> Counter[str]:
    def times() -> Iterator[float]:
        while not over.is_set():
            yield time.monotonic() + getattr(server.recipe, "BYSTANDERS_GAP_S", BYSTANDERS_GAP_S)

    script = partial(getattr(server.recipe, "stateless_bystander", server.recipe.bystander), server.example)
    return asyncio.run(clients.bystand(server.bystanders_endpoint, script, times()))


def own_signature(detector: Guarded, others: list[Guarded]) -> Callable[[], float | None]:
    """Returns a function that says when every other server had a signature for a later attack, if they have one yet.

    An earlier attack may have tripped several faults, whose signatures are still on their way, and so may the variants
    that other servers have reported. So the signature must be one that the detector has submitted since.
    """
    since_us = time.time() * 1e6
    earlier = {name for server in [detector, *others] for name in server.faults()}
    told, before, armed_at = len(detector.faults()), set().union(*(it.armed() for it in others)), dict[str, float]()

    def when() -> float | None:
        if all(it.signatures() > len(before) + len(armed_at) for it in others):
            now = time.monotonic()
            for name in set.intersection(*(it.armed() for it in others)) - before:
                armed_at.setdefault(name, now)
        new = {name for name in armed_at if name not in earlier or name in detector.faults()[told:]}
        return min((armed_at[name] for name in new and new & detector.submitted(since_us)), default=None)

    return when


def immunise(detector: Guarded, others: list[Guarded], attacks: Iterator[list[bytes]]) -> float | None:
    """Returns the seconds from an attack until every other server has a signature for it.

    A read of a few bytes outside is only logged, so an attack that does no more is followed by another.
    So is one that an earlier signature blocks. If several in a row are, this bug has one already, and the result is 0.
    """
    when, blocked = own_signature(detector, others), 0
    for attack in attacks:
        counted, began = outcomes(detector.api), time.monotonic()
        with ThreadPoolExecutor() as pool:
            sending = pool.submit(detector.send, attack)
            armed_at: float | None = within(CONFIRMED_WITHIN_S, when, every=0.002)
            sending.result()
        if armed_at:
            return armed_at - began
        faults = outcomes(detector.api) - counted
        if faults["undecided"] or faults["stopped_by_detector"] or faults["ran_on_at_detector"] or not faults:
            break
        blocked = 0 if faults["short_read"] else blocked + 1
        if blocked == BLOCKED_ATTACKS_MAX:
            return 0
    return None


def outbreak(truth: Sanitized, detector: Guarded, others: list[Guarded], bug: str) -> bool:
    """Returns whether one attack on the detector led to every variant being stopped."""
    example, before = truth.example, others[0].signatures()
    variants = truth.variants(bug)
    if (took := immunise(detector, others, variants)) is None:
        print(f"{bug}: no signature", flush=True)
        return False
    rounds, missed, ran_on = -(-example.options.variants // (len(example.bugs) * len(others))), 0, 0
    for _ in range(rounds):
        sent = [(server, next(variants), outcomes(server.api)) for server in others]
        for server, variant, _ in sent:
            server.send(variant)
        time.sleep(COUNTED_WITHIN_S)
        for server, variant, counted in sent:
            faults = outcomes(server.api) - counted
            if not faults["blocked"] + faults["ran_on"] or faults["undecided"]:
                missed += 1
                (example.work / f"missed-{bug}-{missed}").write_bytes(b"".join(variant))
            elif faults["ran_on"]:
                ran_on += 1
    when = f"in {1000 * took:.0f} ms" if took else "before its attack"
    print(f"{bug}: armed everywhere {when}, with {others[0].signatures() - before} signatures;",
          f"{missed} of {rounds * len(others)} variants got through, and {ran_on} ran on", flush=True)
    return missed == 0


def count_false_blocks(truth: Sanitized, targets: list[Guarded]) -> int:
    def stopped() -> int:
        stops = "blocked", "stopped_by_detector", "ran_on", "ran_on_at_detector"
        return sum(outcomes(server.api)[how] for server in targets for how in stops)

    example, before = truth.example, stopped()
    for messages in itertools.islice(truth.legitimate(), example.options.legitimate):
        for server in targets:
            server.send(messages)
    time.sleep(COUNTED_WITHIN_S)
    return stopped() - before


def count_leaks(example: Protected) -> int:
    """How many of the recipe's `SECRETS` are in what every host can read."""
    if not (secrets := getattr(example.recipe, "SECRETS", [])):
        return 0
    export = example.work / "export"
    export.unlink(missing_ok=True)
    config = example.work / "fleet/operator.toml"
    subprocess.run([example.cordon, "audit", "--export", export, "--config", config], check=True, capture_output=True)
    leaked = sum(secret in export.read_bytes() for secret in secrets)
    print(f"{leaked} of {len(secrets)} secrets are in the evidence", flush=True)
    return leaked


def run(example: Protected) -> bool:
    """Returns whether every variant was stopped, and no other request was blocked or lost."""
    with ExitStack() as stack:
        apis = stack.enter_context(hosts.fleet(example.cordon, example.work / "fleet", example.service))
        truth = stack.enter_context(Sanitized(example))
        servers = [stack.enter_context(Guarded(example, f"outbreak-{number}", api, "never" if number else "always"))
                   for number, api in enumerate(apis)]
        pool, over = stack.enter_context(ThreadPoolExecutor(len(servers))), threading.Event()
        stack.callback(over.set)
        bystanders = [pool.submit(stand_by, server, over) for server in servers]
        stopped = [outbreak(truth, servers[0], servers[1:], bug) for bug in example.bugs]
        blocked = count_false_blocks(truth, servers[:2])
        leaked = count_leaks(example)
        ended = sum(outcomes(api)["worker_ended"] for api in apis)
    tally = sum((bystander.result() for bystander in bystanders), Counter[str]())
    print(f"{blocked} of {example.options.legitimate} legitimate inputs were blocked, and {ended} workers ended;",
          f"{tally.total() - tally['right']} of {tally.total()} other requests were lost or wrong")
    return all(stopped) and not blocked and not leaked and tally["right"] == tally.total()
