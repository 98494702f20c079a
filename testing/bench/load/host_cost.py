#!/usr/bin/env python3
"""Measures what an ordinary host pays while idle, and for a lone signature: processor time, wake-ups and datagrams.

    testing/bench/load/host_cost.py [--cordon PROGRAM] [--hosts N]

The time is that of the agent's whole process. A fleet idles for one period, and then gets eight bugs in another. Each
period is as long as a member's hash chains last, and each bug is followed by time for its writes to the disk.
"""

import argparse
import random
import re
import statistics
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
from driver import RELEASE, call, lab_fleet, lab_hosts, status

PERIOD_S, BUGS = 32, 8
# For each host: milliseconds of processor time, wake-ups, and datagrams received.
Costs = list[tuple[float, ...]]


def processor_ms(pid: int) -> float:
    """Reads the clock that `clock_getcpuclockid` would name, which also counts threads that have ended."""
    return time.clock_gettime(~pid << 3 | 2) * 1000


def wake_ups(pid: int) -> int:
    total = 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            total += int(re.findall(r"\nvoluntary_ctxt_switches:\s*(\d+)", (thread / "status").read_text())[0])
    return total


def datagrams(apis: list[str]) -> list[tuple[float, float]]:
    """Each host's count, and when it was read."""
    pattern = r"(?m)^cordon_packets_received_total (.*)"
    return [(float(re.findall(pattern, call(api, "/metrics")[1])[0]), time.time()) for api in apis]


def period(apis: list[str], pids: list[int], detections: list[tuple[str, int]]) -> tuple[Costs, list[float]]:
    """What each host spent in one period with these detections, and the time of each."""
    counts, began, times = datagrams(apis), time.time(), []
    before = [(wake_ups(pid), processor_ms(pid)) for pid in pids]
    for number, (api, bug) in enumerate(detections):
        # The detections fall on different phases of the pulse.
        time.sleep(max(0, began + number * (PERIOD_S - 0.5) / BUGS - time.time()))
        times.append(time.time())
        call(api, "/v1/services/fresh/detections", b"R" + bug.to_bytes(2) + b"\x10")
    time.sleep(max(0, began + PERIOD_S - time.time()))
    after = [(wake_ups(pid), processor_ms(pid)) for pid in pids]
    costs: Costs = []
    readings = zip(before, after, counts, datagrams(apis), strict=True)
    for (woken, used), (woken_by, used_by), (count, at), (count_by, by) in readings:
        # Reading the counts takes a while, in which the pulse goes on.
        costs.append((used_by - used, woken_by - woken, count_by - count - 2 * (by - at - PERIOD_S)))
    return costs, times


def show(title: str, costs: Costs) -> None:
    cells = (f"{statistics.median(it):.2f} (mean {statistics.mean(it):.2f})" for it in zip(*costs, strict=True))
    print("{:24} {} ms, {} wake-ups, {} datagrams".format(title, *cells))


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--cordon", type=Path, default=RELEASE)
    parser.add_argument("--hosts", type=int, default=2000)
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        lab_fleet(args.cordon, Path(folder), "--hosts", args.hosts, "--wan-rtt", "80ms") as apis,
    ):
        pids, members = [it["pid"] for it in lab_hosts(Path(folder))], status(apis[0])["committee"]
        ordinary = [it for it in range(args.hosts) if it not in members]
        detections = [(apis[host], bug) for bug, host in enumerate(random.Random(1).sample(ordinary, BUGS + 1))]
        # The first bug and what is left of the start are not counted.
        period(apis, pids, detections[:1])
        (idle, _), (busy, times) = period(apis, pids, []), period(apis, pids, detections[1:])
        logs = [[it for it in call(api, "/v1/log?from=1")[1]["entries"] if it["kind"] == "signature"] for api in apis]
    if any(len(log) != BUGS + 1 for log in logs):
        sys.exit("a host lacks a signature")
    for name, hosts in ("host", ordinary), ("member", members):
        show(f"{name}, an idle second", [tuple(it / PERIOD_S for it in idle[host]) for host in hosts])
        pairs = (zip(idle[host], busy[host], strict=True) for host in hosts)
        show(f"{name}, a signature", [tuple((more - less) / BUGS for less, more in it) for it in pairs])
    for name, pick in ("first", min), ("last", max):
        took = [pick(log[n + 1]["enforced_at_us"] for log in logs) / 1e3 - at * 1e3 for n, at in enumerate(times)]
        print(f"the {name} host enforces after {statistics.median(took):.0f} ms, and {max(took):.0f} at worst")


if __name__ == "__main__":
    main()
