#!/usr/bin/env python3
"""Upgrades a fleet from an earlier release, half a datacenter at a time, while it gets a new bug every second.

    testing/bench/load/rolling.py RELEASED_PROGRAM [--cordon PROGRAM] [--hosts N]

For each step it prints how long the old and the new hosts took to enforce and to log the bugs. It fails if a host that
was left running stops being ready, lacks a bug, or takes a peer for a forger, or if either program's audit fails.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
from driver import RELEASE, call, lab_fleet, lab_hosts, status, within

DATACENTERS, BUGS_PER_STEP = 6, 6


def restart(pid: int, program: Path) -> subprocess.Popen[bytes]:
    """Stops an agent, and starts `program` with its arguments. That waits until the first has let go of its files."""
    arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:-1]
    os.kill(pid, signal.SIGTERM)
    return subprocess.Popen([program, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def attack(apis: list[str], first_bug: int) -> list[float]:
    """Has these hosts detect some bugs, and checks that they stay ready. Returns the time of each detection."""
    times = []
    for bug in range(first_bug, first_bug + BUGS_PER_STEP):
        times.append(time.time())
        code, _ = call(apis[bug * 37 % len(apis)], "/v1/services/fresh/detections", b"R" + bug.to_bytes(2) + b"\x10")
        if code != 202 or not all(status(api).get("ready") for api in apis):
            sys.exit(f"bug {bug} got the answer {code}, or a host is not ready")
        time.sleep(max(0, times[-1] + 1.1 - time.time()))
    return times


def slowest(apis: list[str], first_bug: int, times: list[float]) -> str:
    enforced = logged = 0.0
    for api in apis:
        log = [it for it in call(api, "/v1/log?from=1")[1]["entries"] if it["kind"] == "signature"][first_bug:]
        for entry, at in zip(log, times, strict=True):
            enforced = max(enforced, entry["enforced_at_us"] / 1e3 - at * 1e3)
            logged = max(logged, entry["logged_at_us"] / 1e3 - at * 1e3)
    return f"{len(apis):4} enforce in {enforced:4.0f} ms and log in {logged:4.0f}"


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("released", type=Path)
    parser.add_argument("--cordon", type=Path, default=RELEASE)
    parser.add_argument("--hosts", type=int, default=240)
    args = parser.parse_args()
    flags = "--hosts", args.hosts, "--datacenters", DATACENTERS, "--wan-rtt", "80ms"
    with tempfile.TemporaryDirectory() as folder, lab_fleet(args.released, Path(folder), *flags) as apis:
        hosts, agents = lab_hosts(Path(folder)), {}
        try:
            for step in range(2 * DATACENTERS):
                due = [n for n, it in enumerate(hosts) if (it["datacenter"], n % 2) == divmod(step, 2)]
                agents |= {n: restart(hosts[n]["pid"], args.cordon) for n in due}
                running = [n for n in range(len(apis)) if n not in due]
                times = attack([apis[n] for n in running], step * BUGS_PER_STEP)
                if not within(10, lambda: all(status(api).get("ready") for api in apis)):
                    sys.exit("an upgraded host is not ready")
                time.sleep(1)
                old, new = ([apis[n] for n in running if (n in agents) == is_new] for is_new in (False, True))
                cells = (slowest(it, step * BUGS_PER_STEP, times) for it in (old, new))
                print("old hosts: {}; new hosts: {}".format(*cells), flush=True)
            if any(re.search(r"(?m)^cordon_forged_blocks_total [1-9]", call(api, "/metrics")[1]) for api in apis):
                sys.exit("a host took a peer for a forger")
            for program in args.released, args.cordon:
                subprocess.run([program, "audit", "--config", Path(folder, "operator.toml")], check=True)
        finally:
            for agent in agents.values():
                agent.kill()
                agent.wait()


if __name__ == "__main__":
    main()
