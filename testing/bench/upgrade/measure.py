#!/usr/bin/env python3
"""Times `cordon upgrade` on a service with many signatures, and the outbreaks that come before and during it.

An outbreak has two times from its detection: until another host blocks it, and until its detector is told that it is
confirmed on every build. By default, one begins every half second.
"""

import argparse
import http.client
import itertools
import json
import resource
import shutil
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
EDITS = {
    "no bug moves": ("2654435761u", "2654435763u"),
    "every bug moves": ("m, group", "m, renamed"),
}


def post(api: str, path: str, bug: int) -> tuple[int, bytes]:
    call = http.client.HTTPConnection("cordon")
    with socket.socket(socket.AF_UNIX) as call.sock:
        call.sock.connect(api)
        call.request("POST", f"/v1/services/fresh/{path}", b"R" + bug.to_bytes(2, "big") + b"\x10")
        reply = call.getresponse()
        return reply.status, reply.read()


def confirm(api: str, bug: int) -> float:
    """Returns how many milliseconds it took."""
    began = time.monotonic()
    while (status := post(api, "detections", bug)[0]) == 429:
        time.sleep(0.02)
    if status not in (200, 202):
        raise SystemExit(f"bug {bug} got the status {status}")
    return 1000 * (time.monotonic() - began)


def await_block(api: str, bug: int) -> float:
    """Returns how many milliseconds it took."""
    began = time.monotonic()
    while json.loads(post(api, "check?report=false", bug)[1]).get("verdict") != "block":
        time.sleep(0.005)
    return 1000 * (time.monotonic() - began)


def spread(times: list[float]) -> str:
    return f"median {statistics.median(times):.0f} ms, worst {max(times):.0f} ms"


def measure(args: argparse.Namespace, folder: Path) -> None:
    apis = [host["api"] for host in json.loads((folder / "fleet/fleet.json").read_text())["hosts"]]
    bugs = itertools.count(args.signatures)

    def operate(*command: str) -> subprocess.Popen[bytes]:
        config = ["--config", "fleet/operator.toml"]
        return subprocess.Popen([args.cordon, *command, *config], cwd=folder, stdout=subprocess.DEVNULL)

    def detect(bug: int) -> float:
        return confirm(apis[bug % len(apis)], bug)

    def outbreaks(is_over: Callable[[int], bool]) -> str:
        blocked: list[float] = []
        answered: list[float] = []
        while not is_over(len(blocked)):
            bug = next(bugs)
            with ThreadPoolExecutor() as pool:
                answer = pool.submit(detect, bug)
                blocked.append(await_block(apis[(bug + 1) % len(apis)], bug))
            answered.append(answer.result())
            time.sleep(max(0, args.every - answered[-1] / 1000))
        return f"{len(blocked)} outbreaks, blocked in {spread(blocked)}; answered in {spread(answered)}"

    def upgrade() -> str:
        began, cpu = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        command = operate("upgrade", "fresh")
        during = outbreaks(lambda _: command.poll() is not None)
        took, cpu = time.monotonic() - began, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - cpu
        return f"exit {command.returncode} after {took:.0f} s, {cpu:.0f} s of CPU; {during}"

    with ThreadPoolExecutor(128) as pool:
        list(pool.map(detect, range(args.signatures)))
    source = folder / "fresh/harness.c"
    for name, edit in EDITS.items():
        source.write_text(source.read_text().replace(*edit))
        subprocess.run([args.cordon, "service", "build", "fresh"], cwd=folder, check=True, capture_output=True)
        operate("status", "--wait").wait()
        print(f"no upgrade: {outbreaks(lambda count: count == 20)}", flush=True)
        print(f"{name}: {upgrade()}", flush=True)
    # A new bug now has another name on each build, and the answer waits for both signatures.
    print(f"afterwards, with both builds: {outbreaks(lambda count: count == 20)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--signatures", type=int, default=10_000)
    parser.add_argument("--every", type=float, default=0.5, help="seconds between outbreaks")
    parser.add_argument("--hosts", default="12")
    parser.add_argument("--committee", default="4")
    parser.add_argument("--cordon", type=lambda path: Path(path).resolve(), default=ROOT / "target/release/cordon")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree(ROOT / "services/fresh", f"{folder}/fresh")
        size = ["--hosts", args.hosts, "--committee", args.committee, "--service", "fresh"]
        subprocess.run([args.cordon, "lab", "up", "--dir", "fleet", *size], cwd=folder, check=True)
        try:
            measure(args, Path(folder))
        finally:
            subprocess.run([args.cordon, "lab", "down", "--dir", "fleet"], cwd=folder, check=True)


if __name__ == "__main__":
    main()
