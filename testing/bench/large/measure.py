#!/usr/bin/env python3
"""Times the operator's commands and the API's calls, and weighs an agent, under a roster of any size.

Nine hosts are real agents. One in 20 of the rest is down, and the lab's example `stand_ins` answers for the others.
Run it in a network namespace of its own, with the loopback device up.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
from driver import ROOT, call, within

REAL, SITES, DOWN_ONE_IN = 9, 48, 20
PORTS = [7500, 7501, 7502, 7503]


class Bench:
    def __init__(self, cordon: Path, folder: Path, stack: contextlib.ExitStack) -> None:
        self.cordon, self.folder, self.stack = cordon, folder, stack

    def output(self, *arguments: str) -> str:
        return subprocess.check_output([self.cordon, *arguments], text=True)

    def timed(self, name: str, *arguments: str) -> str:
        began = time.monotonic()
        with open("output", "w") as output:
            child = subprocess.Popen([self.cordon, *name.split(), *arguments], stdout=output)
        _, status, usage = os.wait4(child.pid, 0)
        took, cpu = time.monotonic() - began, usage.ru_utime + usage.ru_stime
        code = os.waitstatus_to_exitcode(status)
        print(f"{name}: {took:.2f} s, {cpu:.2f} s of CPU, {usage.ru_maxrss // 1000} MB, exit {code}", flush=True)
        return Path("output").read_text()

    def start(self, *command: str | Path) -> subprocess.Popen[bytes]:
        with open("log", "a") as log:
            child = self.stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log))
        self.stack.callback(child.kill)
        return child

    def found(self, hosts: int) -> None:
        Path("operator.card").write_text(self.output("keygen", "operator", "operator.key"))
        link = tomllib.loads(self.output("keygen", "host", "stand-in"))["link"]
        os.mkdir("cards")
        with open("inventory.toml", "w") as inventory:
            inventory.write('operators = ["operator.card"]\nround_trip = "340ms"\ncommittee = 4\nhosts = [\n')
            for host in range(hosts):
                key, port = os.urandom(32).hex(), PORTS[host // 32 % len(PORTS)] if host % DOWN_ONE_IN else 7499
                card = f'identity = "{key}"\nlink = "{link}"\nfirst_term = "{key}"\n'
                address = f"127.{1 + (host >> 16)}.{host >> 8 & 255}.{host & 255}:{port}"
                if host < REAL:
                    card, address = self.output("keygen", "host", f"{host}/keys"), f"127.0.0.1:{7400 + host}"
                Path(f"cards/{host}").write_text(card)
                site = f"site{host * SITES // hosts:02}"
                inventory.write(
                    f'{{ name = "web{host:06}.{site}.example", card = "cards/{host}", address = "{address}", '
                    f'datacenter = "{site}", eligible = {json.dumps(host < 6)} }},\n'
                )
            inventory.write("]\n")
        self.timed("roster create", "inventory.toml", "--key", "operator.key", "--out", ".")
        print(f"the roster: {os.path.getsize('roster') / 1e6:.1f} MB")

    def start_agent(self, host: int) -> subprocess.Popen[bytes]:
        fleet = tomllib.loads(Path("operator.toml").read_text())["fleet"]
        paths = "".join(f'{name} = "{self.folder}/{host}/{name}"\n' for name in ["keys", "data", "api"])
        Path(f"{host}/agent.toml").write_text(f'fleet = "{fleet}"\nroster = "{self.folder}/roster"\n{paths}')
        return self.start(self.cordon, "agent", "--config", f"{host}/agent.toml")


def weigh(when: str, pid: int) -> None:
    def cpu() -> float:
        return sum(int(it.read_text().split()[0]) for it in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9

    time.sleep(32)
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    sizes = [f"{it} {int(status[it].split()[0]) * 1024 / 1e6:.0f} MB" for it in ["VmRSS", "RssAnon", "RssShmem"]]
    print(f"an idle agent {when}: {', '.join(sizes)}, {cpu():.2f} s of CPU so far", flush=True)


def read_line(child: subprocess.Popen[bytes]) -> str:
    assert child.stdout
    return child.stdout.readline().decode().strip()


def time_call(path: str, body: bytes | None = None, times: int = 21) -> None:
    took, code = [], 0
    for _ in range(times):
        began = time.monotonic()
        code, _ = call(f"{REAL - 1}/api", path, body)
        took.append(1000 * (time.monotonic() - began))
    print(f"{path}: {statistics.median(took):.1f} ms, {max(took):.1f} at worst, status {code}", flush=True)


def time_a_service(bench: Bench) -> None:
    """Enrols a service, gets it a signature, and times what is then done with it."""
    shutil.copytree(ROOT / "services/fresh", "fresh", ignore=shutil.ignore_patterns("build"))
    bench.timed("service build", "fresh")
    bench.timed("enrol", "fresh")
    attack, check = b"R\0\1\x10", "/v1/services/fresh/check"
    # The stand-ins are no witnesses, so every real host reports the attack.
    for host in range(REAL):
        call(f"{host}/api", "/v1/services/fresh/detections", attack)
    entry = str(within(60, lambda: call(f"{REAL - 1}/api", check, attack)[1].get("entry")))
    time_call("/v1/services/fresh/detections", attack, times=5)
    time_call(check, attack)
    for path in "/v1/status", "/v1/log", "/v1/confirmed", "/v1/guarded", "/metrics":
        time_call(path)
    time_call("/v1/reload", b"")
    for name, *arguments in [
        ["log"],
        ["explain", entry],
        ["audit"],
        ["observe", "fresh", "on"],
        ["revoke", entry],
        ["allow", entry],
        ["rotate"],
        ["operator list"],
        ["token list"],
        ["host update", str(REAL + 1), "--address", "127.0.0.1:7460"],
        ["host leave", str(REAL + 1)],
        ["retire", "fresh"],
    ]:
        bench.timed(name, *arguments)


def measure(bench: Bench, stand_ins: Path, hosts: int) -> None:
    bench.found(hosts)
    crowd = bench.start(stand_ins, "roster", "stand-in/identity.key", *map(str, PORTS))
    for _ in PORTS:
        read_line(crowd)
    ordinary = [bench.start_agent(host) for host in range(REAL)][-1]
    weigh("after its start", ordinary.pid)
    down = list(range(DOWN_ONE_IN, hosts, DOWN_ONE_IN))
    for keys in ["derived", "cached"]:
        status = json.loads(bench.timed("status", "--json"))
        print(f"hosts that it has wrong, with {keys} keys: {len(set(status['behind']) ^ set(down))}")
    bench.timed("host list")
    dashboard, began = bench.start(bench.cordon, "dashboard"), time.monotonic()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    size = len(opener.open(f"{read_line(dashboard)}state").read())
    print(f"the dashboard's first state: {time.monotonic() - began:.1f} s, {size} bytes")
    dashboard.kill()
    token = bench.timed("token create", "--datacenter", "site00").strip()
    addresses = ["--address", "127.0.0.1:7450", "--seed", "127.0.0.1:7407"]
    bench.timed("join", token, "--dir", "joiner", "--name", "joiner", *addresses)
    weigh("after a join", ordinary.pid)
    time_a_service(bench)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=500_000)
    parser.add_argument("--cordon", type=Path, default=Path("target/release/cordon"))
    parser.add_argument("--stand-ins", type=Path, default=Path("target/release/examples/stand_ins"))
    options = parser.parse_args()
    cordon, stand_ins = options.cordon.resolve(), options.stand_ins.resolve()
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder), contextlib.ExitStack() as stack:
        measure(Bench(cordon, Path(folder), stack), stand_ins, options.hosts)


if __name__ == "__main__":
    main()
