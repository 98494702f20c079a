#!/usr/bin/env python3
"""Runs `outside-storm` on twelve network namespaces, which stand for machines, and cuts their links and their power.

The lab is not told of the faults. A power cut kills processes, and loses nothing that they had written.
Run it as root, in a network namespace of its own. Other arguments go to `cordon lab run`.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
PLACES = range(12)
REGION, POWERLESS, DESTROYED, HALF = [8, 9], [10], [11], PLACES[6:]


def ip(command: str, inside: list[str] | None = None) -> None:
    subprocess.run([*(inside or []), "ip", *command.split()], check=True)


class Machine:
    def __init__(self, place: int, command: list[str], out: Path, stack: contextlib.ExitStack) -> None:
        self.place, self.command, self.out, self.stack = place, command, out / str(place), stack
        holder = self.spawn(["unshare", "-n", "sh", "-c", "echo; exec sleep inf"], subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline()
        self.inside = ["nsenter", "-n", "-t", str(holder.pid)]
        ip(f"link add port{place} up type veth peer name eth0 netns {holder.pid}")
        for setting in ["link set lo up", "link set eth0 up", f"address add 192.0.2.{place + 1}/24 dev eth0"]:
            ip(setting, self.inside)
        self.plug("main")
        self.start()

    def spawn(self, command: list[str], output: int) -> subprocess.Popen[bytes]:
        child = self.stack.enter_context(subprocess.Popen(command, stdout=output, stderr=output))
        self.stack.callback(child.kill)
        return child

    def plug(self, bridge: str) -> None:
        ip(f"link set port{self.place} master {bridge}")

    def start(self, *more: str) -> None:
        with open(f"{self.out}.log", "a") as log:
            own = ["--place", str(self.place), "--out", str(self.out), *more]
            self.lab = self.spawn([*self.inside, "nice", "-n", str(-os.nice(0)), *self.command, *own], log.fileno())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--hosts", type=int, default=480)
    parser.add_argument("--cordon", default=str(ROOT / "target/release/cordon"))
    options, more = parser.parse_known_args()
    options.out.mkdir()
    # Each liar sends as much as it would among 40,000 hosts.
    scenario, text = options.out / "outside-storm.toml", (ROOT / "testing/scenarios/outside-storm.toml").read_text()
    scenario.write_text(text.replace("rate = 50000", f"rate = {options.hosts * 1.25}"))
    addresses = ",".join(f"192.0.2.{place + 1}" for place in PLACES)
    command = [options.cordon, "lab", "run", str(scenario), "--hosts", str(options.hosts), "--outside-faults"]
    for bridge in ["main", "apart"]:
        ip(f"link add {bridge} up type bridge")
    with contextlib.ExitStack() as stack:
        machines = [Machine(place, [*command, "--machines", addresses, *more], options.out, stack) for place in PLACES]
        # Among busy hosts, the faults would otherwise come late.
        os.setpriority(os.PRIO_PROCESS, 0, -20)
        log = options.out / "0.log"
        while "every host is ready" not in log.read_text() and machines[0].lab.poll() is None:
            time.sleep(0.01)
        began = time.monotonic()
        # The first faults come 0.1 s into an outbreak.
        for at, places, fault in [
            (11.1, REGION, lambda it: it.plug("apart")),
            (13.1, POWERLESS + DESTROYED, lambda it: it.lab.kill()),
            (21, POWERLESS, lambda it: it.start("--resume")),
            (28, REGION, lambda it: it.plug("main")),
            (41.1, HALF, lambda it: it.plug("apart")),
            (50, HALF, lambda it: it.plug("main")),
        ]:
            time.sleep(max(0, began + at - time.monotonic()))
            for place in places:
                fault(machines[place])
        code = machines[0].lab.wait()
    print(log.read_text())
    sys.exit(code)


if __name__ == "__main__":
    main()
