#!/usr/bin/env python3
"""Runs scenarios in the lab, and ends with a short summary of each: its promises, its worst times and what it cost.

CPU time and datagrams are read from the kernel, so any version of `cordon` can be measured. The count of datagrams
covers the whole network namespace, in which nothing else should be sending.
"""

import argparse
import json
import math
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from itertools import pairwise
from operator import itemgetter
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[3]
SAMPLES_PER_SECOND = 2
# Hosts go on polling for the members' clocks and deriving keys for a moment after they are ready.
SETTLING_S = 4
TIMES = {"confirmed": "confirm_ms", "last host": "immunity_ms", "ordered": "ordered_ms", "logged": "logged_ms"}


@dataclass
class Sample:
    at: float
    datagrams: int
    bytes: int
    cpu_s: dict[int, float]


@cache
def parent(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def datagrams() -> int:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Udp:")
    udp = dict(zip(names, values, strict=True))
    return sum(int(udp[name]) for name in ("InDatagrams", "NoPorts", "InErrors"))


def loopback_bytes() -> int:
    return int(Path("/proc/net/dev").read_text().partition(" lo:")[2].split()[0])


def sample(lab: int) -> Sample:
    cpu_s = {}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(OSError):
            if parent(pid) == lab:
                # This is the clock that clock_getcpuclockid(3) names. It includes threads that have ended.
                cpu_s[pid] = time.clock_gettime(~pid << 3 | 2)
    return Sample(time.time(), datagrams(), loopback_bytes(), cpu_s)


@dataclass
class Span:
    """What was used between the first and the last of some samples."""

    seconds: float
    datagrams: int
    bytes: int
    # For each process, least first.
    cpu_s: list[float]


def span(samples: list[Sample]) -> Span:
    first, last = samples[0], samples[-1]
    latest = {pid: used for it in samples for pid, used in it.cpu_s.items()}
    cpu_s = sorted(used - first.cpu_s.get(pid, 0) for pid, used in latest.items())
    return Span(last.at - first.at, last.datagrams - first.datagrams, last.bytes - first.bytes, cpu_s)


def times(outbreaks: list[dict[str, Any]], field: str) -> str:
    values = (it[field]["max"] if isinstance(it[field], dict) else it[field] for it in outbreaks)
    ordered = sorted(math.inf if value is None else value for value in values)
    return f"{ordered[len(ordered) // 2]:.0f}/{ordered[-1]:.0f}" if ordered else "-"


def summary(result: dict[str, Any], samples: list[Sample]) -> Iterator[str]:
    """`samples` cover the scenario, and their times count from its start."""
    hosts, seats, outbreaks = result["hosts"], result["run"]["committee"], result["outbreaks"]
    broken = ", ".join(f"{name} x{it['count']}" for name, it in result["breaches"].items())
    verdict = f"BROKEN: {broken}" if broken else "every promise held"
    yield f"{result['run']['scenario']}, {hosts} hosts, {result['cost']['cores']} cores: {verdict}"
    timed = [it for it in outbreaks if it["deadline_applies"] and not it["covered"]]
    yield "  ms, median/worst: " + ", ".join(f"{name} {times(timed, field)}" for name, field in TIMES.items())
    for it in sorted(timed, key=lambda it: it["confirm_ms"] or math.inf)[-2:]:
        stages = ", ".join(f"{name} {ms:.0f}" for name, ms in sorted(it["stages_ms"].items(), key=itemgetter(1)))
        yield f"  slow at {it['at_s']:.1f} s, {it['reporters']} x {it['input_bytes_max']} bytes: {stages}"
    whole = span(samples)
    peak = max((b.datagrams - a.datagrams) / (b.at - a.at) for a, b in pairwise(samples[::SAMPLES_PER_SECOND]))
    yield (
        f"  in {whole.seconds:.0f} s: CPU {sum(whole.cpu_s):.1f} s"
        f" (the {seats} busiest {sum(whole.cpu_s[-seats:]):.1f}),"
        f" {whole.datagrams} datagrams (peak {peak:.0f}/s), {result['busy_replies']} busy"
    )
    first = min((it["at_s"] for it in outbreaks), default=math.inf)
    quiet = [it for it in samples if SETTLING_S <= it.at < first - 1]
    if len(quiet) < 2 or not outbreaks:
        return
    idle, rest = span(quiet), span([it for it in samples if it.at >= quiet[-1].at])

    def figures(it: Span) -> list[float]:
        cpu_s = statistics.median(it.cpu_s), statistics.mean(it.cpu_s[-seats:])
        return [1e3 * cpu_s[0], 1e3 * cpu_s[1], it.datagrams / hosts, it.bytes / hosts]

    rates = [figure / idle.seconds for figure in figures(idle)]
    extra = [(it - rate * rest.seconds) / len(outbreaks) for it, rate in zip(figures(rest), rates, strict=True)]
    for name, (host, member, count, size) in [("an idle second", rates), ("each outbreak adds", extra)]:
        yield f"  {name}: median host {host:.2f} ms, member {member:.1f} ms, {count:.1f} datagrams, {size:.0f} B"


def run(scenario: Path, options: argparse.Namespace, out: Path) -> list[str]:
    command = [options.cordon, "lab", "run", scenario, "--hosts", str(options.hosts), "--out", out]
    samples = []
    parent.cache_clear()
    with subprocess.Popen(command, stdout=sys.stderr) as lab:
        while lab.poll() is None:
            samples.append(sample(lab.pid))
            time.sleep(1 / SAMPLES_PER_SECOND)
    if lab.returncode not in (0, 1):
        return [f"{scenario.stem}: the run could not be made"]
    history = out / "history.jsonl"
    marks = [json.loads(line) for line in history.read_text().splitlines() if re.search('"(began|cpu)"', line)]
    # The lab has a clock of its own. Its first reading of the hosts' CPU time ties that to ours, within a sample.
    first = next(it for it in marks if "cpu" in it)
    zero = next(it.at for it in samples if sum(it.cpu_s.values()) >= first["cpu"]["hosts_us"] / 1e6) - first["t"] / 1e6
    began, ended = (max(zero + it["t"] / 1e6 for it in marks if name in it) for name in ("began", "cpu"))
    during = [Sample(it.at - began, it.datagrams, it.bytes, it.cpu_s) for it in samples if began <= it.at <= ended]
    return list(summary(json.loads((out / "result.json").read_text()), during))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    default = [ROOT / "testing/scenarios/thirty-bugs.toml", Path(__file__).with_name("lone.toml")]
    parser.add_argument("scenarios", type=Path, nargs="*", default=default, help="default: thirty-bugs and lone")
    parser.add_argument("--cordon", type=Path, default=ROOT / "target/release/cordon")
    parser.add_argument("--hosts", type=int, default=2000)
    parser.add_argument("--cores", type=int, help="use only this many cores")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--out", type=Path, help="keep the last run's results in this folder")
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    lines = []
    for scenario in options.scenarios * options.runs:
        with tempfile.TemporaryDirectory() as folder:
            lines += run(scenario, options, options.out or Path(folder))
    print("\n".join(lines))


if __name__ == "__main__":
    main()
