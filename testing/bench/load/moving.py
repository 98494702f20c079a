#!/usr/bin/env python3
"""Times how builds move between hosts. Run it as root, in a network namespace of its own (`unshare -n`).

    testing/bench/load/moving.py link MEGABYTES MBIT RTT_MS QUEUE_MS LOSS_PERCENT [--cordon PROGRAM]
    testing/bench/load/moving.py enrol MEGABYTES HOSTS SEATS [--cordon PROGRAM]

`link` has one host fetch a build from another, through a queue that the kernel drains at that rate. Small datagrams
go through the same queue meanwhile, and show what a vote would suffer. `enrol` deploys a build to a whole fleet, and
then one that has the same large file.
"""

import argparse
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
from driver import RELEASE, ROOT, call, lab_fleet, lab_hosts, within


def run(*command: object) -> None:
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stderr)


def build(cordon: Path, folder: Path, megabytes: int) -> None:
    """Makes a new version of a service whose large file does not compress, and stays the same."""
    if not folder.exists():
        shutil.copytree(ROOT / "services/depot/benign", folder / "benign")
        run(cordon, "cc", "-O1", ROOT / "services/depot/depot.c", "-o", folder / "depot")
        (folder / "service.toml").write_text(f'name = "{folder.name}"\ncommand = ["./depot", "7000"]\n')
        (folder / "assets").write_bytes(os.urandom(megabytes * 10**6))
    (folder / "version").write_text(str(time.time()))
    run(cordon, "service", "build", folder)


def small(cordon: Path, work: Path) -> Path:
    build(cordon, work / "small", 0)
    return work / "small"


def modules(data: str) -> list[Path]:
    return list(Path(data).glob("modules/*.module"))


def received_mb(api: str) -> float:
    return float(re.findall(r"(?m)^cordon_received_bytes\S* (\d+)", call(api, "/metrics")[1])[0]) / 1e6


def probe(delays_ms: list[float], is_over: threading.Event) -> None:
    """Notes the delay of a datagram every few milliseconds. A lost one has an infinite delay."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as own:
        own.bind(("127.0.0.1", 0))
        own.settimeout(0.3)
        while not is_over.wait(0.005):
            began = time.monotonic()
            own.sendto(b"vote", own.getsockname())
            try:
                own.recv(9)
                delays_ms.append((time.monotonic() - began) * 1e3)
            except TimeoutError:
                delays_ms.append(float("inf"))


def link(cordon: Path, work: Path, numbers: list[float]) -> None:
    megabytes, mbit, rtt_ms, queue_ms, loss = numbers
    flags = "--service", small(cordon, work), "--hosts", 2, "--datacenters", 2, "--committee", 1
    build(cordon, work / "large", int(megabytes))
    with lab_fleet(cordon, work / "fleet", *flags, "--wan-rtt", f"{rtt_ms:.0f}ms") as apis:
        run(cordon, "enrol", work / "large", "--config", work / "fleet/operator.toml")
        host = lab_hosts(work / "fleet")[1 - call(apis[0], "/v1/status")[1]["committee"][0]]
        within(120, lambda: modules(host["data"]))
        size = modules(host["data"])[0].stat().st_size
        os.kill(host["pid"], signal.SIGKILL)
        shutil.rmtree(Path(host["data"], "modules"))
        if mbit:
            limit = int(mbit * 125 * queue_ms)
            # The kernel splits a batch of datagrams only if that is larger than a burst.
            burst = min(70_000, limit // 4)
            run("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", f"{mbit}mbit", "burst", burst, "limit", limit)
        if loss:
            # Otherwise a whole batch of datagrams would be lost together.
            run("ip", "link", "set", "lo", "gso_max_segs", 1)
            rule = f"meta l4proto udp numgen random mod 10000 < {int(loss * 100)} drop"
            run("nft", f"table ip loss {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}")
        delays_ms: list[float] = []
        is_over, began = threading.Event(), time.monotonic()
        threading.Thread(target=probe, args=(delays_ms, is_over)).start()
        subprocess.Popen(host["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        has_it = within(40, lambda: modules(host["data"]), 0.01)
        seconds = time.monotonic() - began
        is_over.set()
        arrived = sorted(it for it in delays_ms if it < float("inf"))
        peak = re.findall(r"VmHWM:\s*(\d+)", "".join(it.read_text() for it in agents_of(host["command"])))
        print(
            f"{seconds:.2f} s" if has_it else "unfinished after 40 s",
            f"{(size / 1e6 if has_it else received_mb(host['api'])) / seconds:.1f} MB/s",
            f"votes wait {arrived[len(arrived) // 2]:.1f} ms, p95 {arrived[len(arrived) * 95 // 100]:.1f}",
            f"{len(delays_ms) - len(arrived)} of {len(delays_ms)} lost",
            f"peak memory {int(peak[0]) // 1000} MB",
            sep=" | ",
        )


def agents_of(command: list[str]) -> list[Path]:
    words = "".join(f"{it}\0" for it in command)
    return [it.with_name("status") for it in Path("/proc").glob("[0-9]*/cmdline") if it.read_text() == words]


def enrol(cordon: Path, work: Path, numbers: list[float]) -> None:
    megabytes, hosts, seats = map(int, numbers)
    flags = "--service", small(cordon, work), "--hosts", hosts, "--committee", seats
    with lab_fleet(cordon, work / "fleet", *flags) as apis:
        folders = [it["data"] for it in lab_hosts(work / "fleet")]
        for count, verb in enumerate(["enrol", "upgrade"], 1):
            began = time.monotonic()
            build(cordon, work / "large", megabytes)
            before, built = sum(map(received_mb, apis)), time.monotonic()
            run(cordon, verb, work / "large", "--config", work / "fleet/operator.toml")
            returned = time.monotonic()
            while any(len(modules(it)) < count for it in folders):
                time.sleep(0.02)
            print(
                f"{verb}: packed in {built - began:.1f} s; the command took {returned - built:.1f} s",
                f"every host had it after {time.monotonic() - built:.1f} s",
                f"each received {(sum(map(received_mb, apis)) - before) / hosts:.1f} MB",
                sep="; ",
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=["link", "enrol"])
    parser.add_argument("numbers", type=float, nargs="+")
    parser.add_argument("--cordon", type=Path, default=RELEASE)
    options = parser.parse_args()
    if Path("/proc/net/route").read_text().splitlines()[1:]:
        sys.exit("this changes the loopback interface; run it under `unshare -n`")
    run("ip", "link", "set", "lo", "up", "mtu", 1500)
    with tempfile.TemporaryDirectory() as work:
        {"link": link, "enrol": enrol}[options.mode](options.cordon.resolve(), Path(work), options.numbers)


main()
