#!/usr/bin/env python3
"""Offers a fleet of real agents new bugs at rising rates, and prints how many a second it confirms.

Each bug is detected once, by a host that is drawn by Zipf's law. A busy reply is not retried. The fleet gets
`--cores` cores, and this program runs on the others.
"""

import argparse
import asyncio
import json
import os
import random
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
from driver import RELEASE, lab_fleet
from measure import datagrams

PLANTED_BUGS = 16384
OFFERED_FOR_S = 9
# The queues fill during this time, which is left out of the rates.
FILLING_S = 3
PATIENCE_S = 70


async def call(api: str, path: str, body: bytes = b"") -> tuple[int, bytes]:
    """Returns the status and the body. The status is 0 if the host does not answer."""
    head = f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\nHost: host\r\nConnection: close\r\n"
    try:
        reader, writer = await asyncio.open_unix_connection(api)
        writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
        reply = await reader.read()
        writer.close()
    except OSError:
        return 0, b""
    return int(reply[9:12] or 0), reply.partition(b"\r\n\r\n")[2]


async def detect(api: str, bug: int) -> int:
    return (await call(api, "/v1/services/fresh/detections", b"R" + bug.to_bytes(2) + b"\x10"))[0]


async def status(api: str) -> dict[str, int]:
    return dict(json.loads((await call(api, "/v1/status"))[1]))


async def is_drained(apis: list[str]) -> bool:
    for api in apis:
        if b"\ncordon_submissions 0\n" not in (await call(api, "/metrics"))[1]:
            return False
    return True


async def offer(apis: list[str], rate: int, bugs: Iterator[int]) -> str:
    rng, observer = random.Random(rate), apis[-1]
    detectors = rng.choices(apis, [1 / rank for rank in range(1, len(apis) + 1)], k=rate * OFFERED_FOR_S)
    began, calls = time.monotonic(), []

    async def reading(at: float) -> tuple[int, int]:
        await asyncio.sleep(began + at - time.monotonic())
        sent, seen = datagrams(), await status(observer)
        return sent, seen["height"] + seen["unordered"]

    readings = asyncio.gather(reading(FILLING_S), reading(OFFERED_FOR_S))
    for number, api in enumerate(detectors):
        await asyncio.sleep(began + number / rate - time.monotonic())
        calls.append(asyncio.create_task(detect(api, next(bugs))))
    first, last = await readings
    sent, confirmed = ((b - a) / (OFFERED_FOR_S - FILLING_S) for a, b in zip(first, last, strict=True))

    while time.monotonic() < began + PATIENCE_S and not await is_drained(apis):
        await asyncio.sleep(0.25)
    asked = time.monotonic()
    reply = await detect(apis[0], next(bugs))
    took = time.monotonic() - asked
    replies = dict(Counter(await asyncio.gather(*calls)))
    return (
        f"offered {rate}/s: confirmed {confirmed:.0f}/s, {sent:.0f} datagrams/s,"
        f" replies {replies}, all logged after {asked - began - OFFERED_FOR_S:.1f} s,"
        f" and then a bug got {reply} in {1e3 * took:.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rates", type=int, nargs="*", default=[25, 50, 100, 200, 1000], help="bugs a second")
    parser.add_argument("--cordon", type=Path, default=RELEASE)
    parser.add_argument("--hosts", type=int, default=200)
    parser.add_argument("--cores", type=int, default=4)
    options = parser.parse_args()
    cores, bugs = sorted(os.sched_getaffinity(0)), iter(range(PLANTED_BUGS))
    if sum(rate * OFFERED_FOR_S + 1 for rate in options.rates) > PLANTED_BUGS:
        parser.error(f"these rates need more than the {PLANTED_BUGS} planted bugs")
    flags = "--hosts", options.hosts, "--datacenters", 4, "--wan-rtt", "80ms"
    os.sched_setaffinity(0, cores[: options.cores])
    with tempfile.TemporaryDirectory() as folder, lab_fleet(options.cordon, Path(folder), *flags) as apis:
        os.sched_setaffinity(0, cores[options.cores :] or cores)
        random.Random(1).shuffle(apis)
        for rate in options.rates:
            print(asyncio.run(offer(apis, rate, bugs)), flush=True)


if __name__ == "__main__":
    main()
