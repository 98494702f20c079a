#!/usr/bin/env python3
"""Times `cordon upgrade` on a service with many signatures, and the outbreaks that come before and during it.

An outbreak has two times from its detection: until another host blocks it, and until its detector is told that it is
confirmed on every build. By default, one begins every half second.
"""

import argparse
import itertools
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2]))
from driver import RELEASE, ROOT, call, lab_fleet

EDITS = {
    "no bug moves": ("2654435761u", "2654435763u"),
    "every bug moves": ("m, group", "m, renamed"),
}


def post(api: str, path: str, bug: int) -> tuple[int, Any]:
    answer = call(api, f"/v1/services/fresh/{path}", b"R" + bug.to_bytes(2, "big") + b"\x10")
    return answer if answer[0] else sys.exit(f"{api} does not answer")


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
    while post(api, "check?report=false", bug)[1].get("verdict") != "block":
        time.sleep(0.005)
    return 1000 * (time.monotonic() - began)


def spread(times: list[float]) -> str:
    return f"median {statistics.median(times):.0f} ms, worst {max(times):.0f} ms"


def measure(args: argparse.Namespace, folder: Path, apis: list[str]) -> None:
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
    parser.add_argument("--cordon", type=lambda path: Path(path).resolve(), default=RELEASE)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree(ROOT / "services/fresh", f"{folder}/fresh")
        flags = "--hosts", args.hosts, "--committee", args.committee, "--service", f"{folder}/fresh"
        with lab_fleet(args.cordon, Path(folder, "fleet"), *flags) as apis:
            measure(args, Path(folder), apis)


if __name__ == "__main__":
    main()
