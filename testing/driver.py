"""Starts fleets and agents, and calls their API, for the known bugs, the trials, the examples and the benchmarks.

The audit has a driver of its own, which records every call for its judges.
"""

import http.client
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

ROOT = Path(__file__).resolve().parents[1]
RELEASE = ROOT / "target/release/cordon"
# Exit code 1 of `cordon lab run` means that a promise broke, which is still a result.
HAS_RESULT = 0, 1
T = TypeVar("T")


def within(seconds: float, condition: Callable[[], T], every: float = 0.05) -> T | None:
    """The condition's first true value, or None if it has none in time."""
    end = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > end:
            return None
        time.sleep(every)
    return value


def call(api: str | Path, path: str, body: bytes | None = None, timeout: float | None = None) -> tuple[int, Any]:
    """The status code and the reply, or (0, {}) if there is no answer. A call with a body is a POST."""
    with closing(http.client.HTTPConnection("host")) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(timeout)
        try:
            connection.sock.connect(str(api))
            connection.request("GET" if body is None else "POST", path, body)
            response = connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, {}
    return response.status, text if path == "/metrics" else json.loads(text or "{}")


def status(api: str | Path) -> Any:
    return call(api, "/v1/status")[1]


def outcomes(api: str) -> Counter[str]:
    """What the host's servers have done about faults so far."""
    counts = Counter[str]()
    for outcome, count in re.findall(r'(?m)^cordon_server_faults\S*outcome="(\w+)"\S* (\d+)', call(api, "/metrics")[1]):
        counts[outcome] += int(count)
    return counts


def start_agent(cordon: Path, config: Path, prefix: Sequence[str] = (), **options: Any) -> subprocess.Popen[Any]:
    """`prefix` is a command that runs the agent. The options are those of `subprocess.Popen`."""
    with open(config.with_name("agent.log"), "a") as log:
        command = [*prefix, str(cordon), "agent", "--config", str(config)]
        return subprocess.Popen(command, **{"stdout": log, "stderr": log, **options})


def memory_kib(pid: int | str, field: str) -> int:
    return int(re.findall(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


def pin(pid: int | str, cores: Sequence[int]) -> None:
    for thread in os.listdir(f"/proc/{pid}/task"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


def lab_hosts(folder: Path) -> Any:
    """What `cordon lab up` wrote about each host."""
    return json.loads((folder / "fleet.json").read_text())["hosts"]


@contextmanager
def lab_fleet(cordon: Path, folder: Path, *flags: object) -> Iterator[list[str]]:
    """Runs a fleet with these flags of `cordon lab up`, and yields the path of each host's API socket."""
    try:
        subprocess.run([cordon, "lab", "up", "--dir", folder, *map(str, flags)], check=True, stdout=subprocess.DEVNULL)
        yield [host["api"] for host in lab_hosts(folder)]
    finally:
        subprocess.run([cordon, "lab", "down", "--dir", folder], check=False, stdout=subprocess.DEVNULL)


def run_scenario(cordon: Path, scenario: str, hosts: int) -> Any:
    """Runs the scenario with this text in the lab, and returns its result."""
    with tempfile.TemporaryDirectory() as folder:
        file, out = Path(folder, "scenario.toml"), Path(folder, "out")
        file.write_text(scenario)
        command = [cordon, "lab", "run", file, "--hosts", hosts, "--out", out]
        ended = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        if ended.returncode not in HAS_RESULT:
            sys.exit(ended.stderr[-1000:])
        return json.loads((out / "result.json").read_text())
