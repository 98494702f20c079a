#!/usr/bin/env -S python3 -B
"""Attacks an example's detector with variants of each bug, and saves its reports for the minimiser's benchmark.

    examples/run build SERVER WORK --sites 10
    cargo build --release -p cordon-replay --examples
    testing/bench/search/record.py SERVER WORK OUT --keeper target/release/examples/keep_report
    target/release/examples/search WORK/SERVER/protected OUT/*
"""
import argparse
import asyncio
import random
import subprocess
import sys
import time
from pathlib import Path

sys.path.extend(str(Path(__file__).resolve().parents[3] / it) for it in ["examples", "testing/trials", "testing"])
import clients
from driver import within
from protected import Protected
from servers import LINGER_S, Guarded

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("server")
parser.add_argument("work", type=Path)
parser.add_argument("out", type=Path)
parser.add_argument("--keeper", required=True, help="the example `keep_report` of cordon-replay")
parser.add_argument("--cordon", default="cordon")
parser.add_argument("--variants", type=int, default=3, help="how many of each bug")
parser.add_argument("--seed", default="1")
parser.set_defaults(author=None, bug=[], sites=10)
options = parser.parse_args()

example = Protected(options)
api, report = example.work / "keeper", example.work / "report"
link = api.with_suffix(".link")
link.unlink(missing_ok=True)
report.unlink(missing_ok=True)
options.out.mkdir(parents=True, exist_ok=True)


def reports(attack: list[bytes]) -> bool:
    """Each attack has a new detector, which has served a few other clients."""
    with Guarded(example, "recorded", str(api), "always") as detector:
        for _ in range(3):
            asyncio.run(clients.is_answered(detector.endpoint, example.recipe.PROBE, 1))
            time.sleep(0.03)
        try:
            asyncio.run(asyncio.wait_for(clients.converse(detector.endpoint, attack, LINGER_S), 0.5))
        except TimeoutError:
            pass
        return bool(within(0.5, report.exists))


with subprocess.Popen([options.keeper, example.service, api, report]) as keeper:
    try:
        within(120, link.exists)
        for bug, generator in example.bugs.items():
            rng = random.Random(f"{options.seed} {bug}")
            for number in range(options.variants):
                if any(reports(example.generate(generator, rng)) for _ in range(5)):
                    report.rename(options.out / f"{bug}-{number}")
    finally:
        keeper.terminate()
