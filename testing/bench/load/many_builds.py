#!/usr/bin/env python3
"""Measures what a fleet of many builds costs a new host and a member, on real processes. Run it under `unshare -n`.

    testing/bench/load/many_builds.py WORK [--builds N] [--other MB,START_MS,HEAP_MB] [--cordon PROGRAM]

One host joins, and runs five services that have three builds each, of 36 MB, 300 ms of start-up and 64 MB of heap. Each
other build is a service of its own. The fleet has one seat, and most of its hosts are only enrolled and never run, so
that the new host is a witness of about 384 MB. The packed services stay in WORK for the next run.
"""

import argparse
import os
import re
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import cycle
from pathlib import Path
from statistics import median
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2]))
from driver import RELEASE, ROOT, call, lab_fleet, lab_hosts, start_agent, status, within

OWN, OWN_SHAPE, VERSIONS = 5, (35.0, 300.0, 64.0), 3
FOUNDERS, WITNESSES, WITNESSED_MB, ROTATION_WATCHED_S = 4, 22, 384, 15
PACKED, FILES = "build/packed.module", ("smaps_rollup", "status")
LONG_NAME, LONG_VALUE = b"NAME " + b"a" * 60, b"PUT key " + b"v" * 60
# A live server has no such file, and starts at once. A turn of the loop takes about a nanosecond.
START_UP = """#include <stdio.h>
#include <stdlib.h>
#include <string.h>
void *volatile kept;
__attribute__((constructor)) static void start_up(void) {
    unsigned long turns, blocks, x = 1;
    FILE *file = fopen("start-up", "r");
    if (!file || fscanf(file, "%lu %lu", &turns, &blocks) != 2) return;
    fclose(file);
    while (turns--) x = x * 6364136223846793005u + (x >> 7);
    while (blocks--) kept = memset(malloc(62500), (int)x | 1, 62500);
}
"""

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("work", type=Path)
parser.add_argument("--builds", type=int, default=600)
parser.add_argument("--other", default="35,300,64")
parser.add_argument("--cordon", type=Path, default=RELEASE)
parser.add_argument("--only-build", action="store_true")
parser.add_argument("--only-outbreaks", action="store_true", help="leave out the rotation and the restarts")
options = parser.parse_args()
CORDON, WORK = options.cordon.resolve(), options.work.resolve()
FLEET, HOMES = WORK / "fleet", WORK / "homes"
children: list[subprocess.Popen[bytes]] = []


def cordon(*words: object, given: str | None = None) -> str:
    done = subprocess.run(list(map(str, [CORDON, *words])), input=given, capture_output=True, text=True)
    return done.stdout if done.returncode == 0 else sys.exit(f"{words}: {done.stderr}")


def operate(*words: object) -> str:
    return cordon(*words, "--config", FLEET / "operator.toml")


def service(name: str, version: int, shape: tuple[float, ...]) -> Path:
    folder, (megabytes, start_ms, heap_mb) = WORK / "services" / f"{name}.{version}", shape
    if not list(folder.glob("build/*.module")):
        shutil.copytree(ROOT / "services/depot/benign", folder / "benign", dirs_exist_ok=True)
        shutil.copy(WORK / "depot", folder)
        (folder / "service.toml").write_text(f'name = "{name}"\ncommand = ["./depot", "7000"]\n')
        (folder / "start-up").write_text(f"{int(start_ms * 1e6)} {int(heap_mb * 16)}")
        (folder / "assets").write_bytes(os.urandom(int(megabytes * 1e6) + 64))
        cordon("service", "build", folder)
    # The lab takes a service with this file as it is.
    if not (folder / PACKED).exists():
        os.link(next(folder.glob("build/*.module")), folder / PACKED)
    return folder


def join(name: str, port: int, token: str, ip: str) -> Path:
    cordon("join", "-", "--dir", HOMES / name, "--name", name, "--address", f"{ip}:{port}", given=token)
    return HOMES / name


def serve(api: object, folder: Path, detect: str) -> int:
    """Starts a server, and returns its port."""
    command = [CORDON, "run", folder.stem, "--api", api, "--detect", detect, "--", folder / "depot", 0]
    children.append(child := subprocess.Popen(list(map(str, command)), cwd=HOMES, stdout=-1, stderr=-3))
    return int(child.stdout.readline()) if child.stdout else 0


def is_served(port: int, request: bytes) -> bool:
    with suppress(OSError), socket.create_connection(("127.0.0.1", port), 20) as client:
        client.sendall(request + b"\n")
        return bool(client.recv(99))
    return False


def outbreak(apis: list[str], ports: list[int], attack: bytes) -> str:
    """How long the first and the last host took to enforce the slowest of these servers' signatures."""
    first, began = 1 + max(status(it)["height"] for it in apis), time.time()
    list(ThreadPoolExecutor(len(ports)).map(lambda port: is_served(port, attack), ports))
    if not within(60, lambda: all(len(entries(it, first)) >= len(ports) for it in apis), 0.5):
        return "unfinished after 60 s"
    logs = [entries(it, first) for it in apis]
    times = [max(it["enforced_at_us"] for it in log) / 1e6 - began for log in logs]
    detected = [at_us / 1e6 - began for log in logs for it in log if (at_us := it.get("timeline", {}).get("detected"))]
    middle = median(it["enforced_at_us"] for log in logs for it in log) / 1e6 - began
    more = f" (median {middle:.2f}; evidence: median {median(detected):.2f}, last {max(detected):.2f})"
    return f"{min(times):.2f} to {max(times):.2f} s{more * (len(ports) > 1)}"


def entries(api: str, first: int) -> list[dict[str, Any]]:
    page = call(api, f"/v1/log?from={first}")[1].get("entries", [])
    return [it for it in page if it["kind"] == "signature"]


def read_unless_ended(file: Path) -> str:
    """A process that has ended has no memory to show, even while its parent has yet to collect it."""
    with suppress(FileNotFoundError, ProcessLookupError):
        return file.read_text()
    return ""


def family(pid: int) -> list[int]:
    with suppress(FileNotFoundError, ProcessLookupError):
        lists = [read_unless_ended(it / "children") for it in Path(f"/proc/{pid}/task").iterdir()]
        return [pid, *(it for child in " ".join(lists).split() for it in family(int(child)))]
    return []


def memory_mb(pid: int) -> int:
    """The anonymous and the in-memory pages of an agent and its sandboxes, and their page tables."""
    text = "".join(read_unless_ended(Path(f"/proc/{it}/{file}")) for it in family(pid) for file in FILES)
    return sum(map(int, re.findall(r"(?:Pss_Anon|VmPTE):\s*(\d+)", text))) // 1000


def settle(pid: int) -> None:
    """Waits until the agent has started no sandbox for a while."""
    end = time.monotonic() + 60
    while time.monotonic() < end:
        before = family(pid)
        time.sleep(4)
        if family(pid) == before:
            return
    print("it was still starting sandboxes")


def busy_seconds() -> float:
    """The processor time so far of the cores that this program may use."""
    rows = [it.split() for it in Path("/proc/stat").read_text().splitlines()]
    ours = [it for it in rows if it[0] in {f"cpu{core}" for core in os.sched_getaffinity(0)}]
    return sum(int(ticks) for it in ours for ticks in it[1:4]) / os.sysconf("SC_CLK_TCK")


def beside(work: Callable[[], None]) -> list[int]:
    """Fills each core with a loop in a scheduling group of its own. Returns their share before and during `work`."""
    commands = [["taskset", "-c", str(it), "yes"] for it in os.sched_getaffinity(0)]
    loops = [subprocess.Popen(it, stdout=-3, start_new_session=True) for it in commands]

    def share() -> int:
        def ran_ns() -> int:
            return sum(int(Path(f"/proc/{it.pid}/schedstat").read_text().split()[0]) for it in loops)

        before, began = ran_ns(), time.monotonic_ns()
        time.sleep(3)
        return round(100 * (ran_ns() - before) / len(loops) / (time.monotonic_ns() - began))

    try:
        shares, done = [share()], ThreadPoolExecutor(1).submit(work)
        while not done.done():
            shares.append(share())
        return [*shares, share(), share()]
    finally:
        for loop in loops:
            loop.kill()


def measure(own: list[list[Path]], others: list[Path], apis: list[str]) -> None:
    for folder in (it for versions in own for it in versions[1:]):
        operate("upgrade", folder)
    all_mb = sum(it.stat().st_size for it in WORK.glob(f"services/*/{PACKED}")) / 2**20
    ip, absent = status(apis[0])["address"].split(":")[0], max(0, int(WITNESSES * all_mb / WITNESSED_MB) - FOUNDERS)
    token = operate("token", "create", "--datacenter", "absent", "--uses", absent + 1)
    list(ThreadPoolExecutor(16).map(lambda it: join(f"absent{it}", 20_000 + it, token, ip), range(absent)))
    print(f"{options.builds} builds of {all_mb:.0f} MB together, and {absent} absent hosts")
    member = lab_hosts(FLEET)[status(apis[0])["committee"][0]]
    detector = next(it for it in apis if it != member["api"])
    settle(member["pid"])
    print("a member's memory:", memory_mb(member["pid"]), "MB")
    for folder in own:
        port = serve(detector, folder[-1], "always")
        time.sleep(1)
        print("an outbreak in one service:", outbreak(apis, [port], LONG_NAME))

    home = join("new", 7400, operate("token", "create", "--datacenter", "dc0"), ip)
    api, began = home / "api.sock", time.monotonic()
    children.append(agent := start_agent(CORDON, home / "agent.toml"))
    within(60, api.exists, 0.01)

    def arming(folder: Path) -> str:
        port, served = serve(api, folder, "never"), 0
        while is_served(port, LONG_NAME):
            served += 1
        return f"{time.monotonic() - began:.2f} s ({served} attacks served)"

    print("a new host's servers were armed after", *ThreadPoolExecutor(OWN).map(arming, [it[-1] for it in own]))
    within(300, lambda: status(api).get("ready"))
    print(f"it was ready after {time.monotonic() - began:.1f} s")
    settle(agent.pid)
    disk_mb = subprocess.run(["du", "-sm", home], capture_output=True, text=True).stdout.split()[0]
    peak_mb = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{agent.pid}/status").read_text())[0]) // 1000
    held = len(list(home.glob("data/modules/*.module")))
    print(f"it holds {held} builds in {disk_mb} MB of disk and {memory_mb(agent.pid)} MB of memory; peak {peak_mb} MB")

    apis = [*apis, str(api)]
    for first, hosts in enumerate([[it for it in apis if it != member["api"]], [detector]]):
        attacked = others[first :: max(2, len(others) // 20)][:20]
        ports = [serve(host, it, "always") for host, it in zip(cycle(hosts), attacked)]
        time.sleep(10)
        used = busy_seconds()
        took = outbreak(apis, ports, LONG_VALUE)
        print(f"twenty outbreaks at once, on {len(hosts)} hosts: {took}, in {busy_seconds() - used:.1f} s of the cores")

    if options.only_outbreaks:
        return

    def rotate() -> None:
        """A draw may seat the same host again. The next member then warms up while the last stops its sandboxes."""
        while status(detector)["committee"] == seated:
            epoch = status(detector)["epoch"]
            operate("rotate")
            within(60, lambda last=epoch: status(detector)["epoch"] > last, 0.2)
        time.sleep(ROTATION_WATCHED_S)

    seated = status(detector)["committee"]
    print("neighbours keep this % of the cores in each 3 s, before and during a rotation:", *beside(rotate))
    member = lab_hosts(FLEET)[status(detector)["committee"][0]]
    print("the next member then has", memory_mb(member["pid"]), "MB")
    settle(member["pid"])

    def restart() -> None:
        os.kill(member["pid"], 15)
        within(60, lambda: not Path(member["api"]).exists(), 0.01)
        children.append(subprocess.Popen(member["command"], stdout=-3, stderr=-3))

    print("neighbours keep this % of the cores in each 3 s, before and during a restart:", *beside(restart))
    children[-1].terminate()
    children[-1].wait()
    for _ in range(3):
        began = time.monotonic()
        children.append(restarted := subprocess.Popen(member["command"], stdout=-3, stderr=-3))
        within(120, lambda: status(member["api"]).get("ready"))
        print(f"a restarted member was ready after {time.monotonic() - began:.2f} s")
        restarted.terminate()
        restarted.wait()


def main() -> None:
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    for folder in FLEET, HOMES:
        shutil.rmtree(folder, ignore_errors=True)
    HOMES.mkdir(parents=True)
    if not (WORK / "depot").exists():
        (WORK / "start_up.c").write_text(START_UP)
        cordon("cc", "-O2", ROOT / "services/depot/depot.c", WORK / "start_up.c", "-o", WORK / "depot")
    pool, shape = ThreadPoolExecutor(min(16, len(os.sched_getaffinity(0)))), tuple(map(float, options.other.split(",")))
    own = list(pool.map(lambda it: [service(f"own{it}", nth, OWN_SHAPE) for nth in range(VERSIONS)], range(OWN)))
    others = list(pool.map(lambda it: service(f"s{it}", 0, shape), range(options.builds - OWN * VERSIONS)))
    if options.only_build:
        return
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    flags = [word for it in [*(it[0] for it in own), *others] for word in ("--service", it)]
    with lab_fleet(CORDON, FLEET, "--hosts", FOUNDERS, "--datacenters", 1, "--committee", 1, *flags) as apis:
        try:
            measure(own, others, apis)
        finally:
            for child in children:
                child.kill()


main()
