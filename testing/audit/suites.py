"""What `short` and `full` run. Each part is a process of its own, with its own fleet, record and verdict."""

import subprocess
import sys
import time
from collections import namedtuple
from math import inf
from pathlib import Path

import verdict

SECONDS, PORTS_A_PART = 240, 250
# `cores` is what a part needs so as not to be starved. Parts start in this order, as soon as they fit.
Part = namedtuple("Part", "name cores words")


def fleet(name, cores, hosts, seats, *options):
    return Part(name, cores, ["fleet", f"--hosts={hosts}", f"--committee={seats}", *options])


def aimed(name, cores=0.5, *options):
    return Part(name, cores, ["aimed", name, *options])


SHORT = [fleet("faults", 1, 12, 4, "--doctor"), fleet("races", 1, 12, 4, "--doctor", "--races")]
SHORT += [aimed(name, 1, "--quick") for name in ("limits", "traitor", "transfer", "joins", "pairs", "operators")]
SHORT += [aimed(name, 1, "--quick") for name in ("holds", "network", "local")]
SHORT += [Part("in_turn", 1, ["promise", "in_turn"])]
FULL = [
    fleet("31-seats", 3.5, 72, 31),
    fleet("large-inputs", 2.5, 48, 13, "--large"),
    fleet("races-lossy", 1.5, 24, 7, "--races", "--loss=0.01"),
    fleet("races", 1, 12, 4, "--races"),
    fleet("beyond-f", 1.5, 30, 7, "--beyond"),
    *map(aimed, ["transfer", "pairs", "limits", "joins"]),
    fleet("plain", 1.5, 30, 7),
    fleet("very-lossy", 1.5, 30, 7, "--loss=0.03"),
    fleet("at-handover", 1.5, 30, 7, "--at-handover"),
    fleet("lossy", 1, 16, 4, "--loss=0.01"),
    fleet("pruning", 1, 16, 4, "--pruning"),
    fleet("hostile", 1, 16, 4, "--hostile"),
    aimed("copying", 1),
    *map(aimed, ["traitor", "holds", "operators", "network", "local", "stalls"]),
]


def start(options, place, part):
    seed = options.seed * 100 + place if options.mode == "full" else options.seed
    given = {"cordon": options.cordon, "seed": seed, "port": options.port + PORTS_A_PART * place}
    if part.words[0] == "fleet":
        given["seconds"] = options.seconds
    if part.name == "upgraded":
        given["first-release"] = options.first_release
    if part.name == "rolled" and options.last_release:
        given["last-release"] = options.last_release
    words = [*part.words, *(f"--{name}={value}" for name, value in given.items())]
    words += ["--deadlines"] * (options.deadlines and part.words[0] == "fleet")
    (folder := options.out / part.name).mkdir()
    with open(folder / "output", "w") as output:
        print("testing/audit/run", *words, file=output, flush=True)
        line = [sys.executable, Path(__file__).with_name("main.py"), *words, "--out", folder]
        return subprocess.Popen(line, stdout=output, stderr=output)


def run(options):
    """Returns whether every check held."""
    return verdict.table(perform(options, FULL if options.mode == "full" else SHORT))


def perform(options, parts, seconds_max=inf):
    """Returns the parts' folders. The first line of each part's `output` is the command that repeats it.

    A part that takes too long is killed. It then has no verdict, which fails the run.
    """
    waiting, running, ends = list(enumerate(parts)), {}, {}
    while waiting or running:
        for process in running:
            if time.time() > ends.setdefault(process, time.time() + seconds_max):
                process.kill()
        running = {process: cores for process, cores in running.items() if process.poll() is None}
        for place, part in list(waiting):
            if not running or sum(running.values()) + part.cores <= options.cores:
                running[start(options, place, part)] = part.cores
                waiting.remove((place, part))
        time.sleep(0.5)
    return [options.out / part.name for part in parts]
