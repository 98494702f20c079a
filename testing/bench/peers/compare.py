#!/usr/bin/env python3
"""Runs Cordon and the systems that it is compared with in turn on this machine, and prints each run's median and worst."""
import argparse, json, os, pathlib, re, statistics, subprocess, sys, tempfile, time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2]))
from driver import RELEASE, ROOT, run_scenario

HERE = pathlib.Path(__file__).resolve().parent
FLOOR = HERE / "floor/target/release/floor"
EVENTS = 10
SILENT = "30% dead or silent"
COST = "a host's µs and bytes for a signature"


def build(systems: list[str]) -> None:
    for folder in (ROOT, HERE / "floor", HERE / "gossipsub"):
        # The others use Cordon's ledger, so their lock files follow its dependencies.
        package = ["--locked", "-p", "cordon"] if folder == ROOT else []
        subprocess.run(["cargo", "build", "--release", *package], cwd=folder, check=True)
    for peer in {"serf", "cometbft"} & set(systems):  # Each run.sh builds its program before it reads its arguments.
        subprocess.run([HERE / peer / "run.sh", "--help"], stdout=subprocess.DEVNULL, check=True)


def output(*command):
    return subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, text=True, check=True).stdout


def run_peer(name, *arguments):
    return json.loads(output(HERE / name / "run.sh", *arguments).splitlines()[-1])


def median_and_worst(ms):
    return statistics.median(ms), max(ms)


def cordon(hosts):
    result = run_scenario(RELEASE, (HERE / "cordon.toml").read_text(), hosts)
    for name, breach in result["breaches"].items():
        yield f"breaches of {name}", [breach["count"]]
    outbreaks = result["outbreaks"]
    healthy, leaders_dead, tenth_dead, silent = outbreaks[:10], outbreaks[10:15], outbreaks[15:25], outbreaks[25:]
    for case, some in (("no faults", healthy), ("10% dead", tenth_dead), (SILENT, silent)):
        yield f"delivery, {case}", median_and_worst([o["immunity_ms"]["max"] - o["confirm_ms"] for o in some])
    for case, some in (("no faults", healthy), ("ten dead leaders", leaders_dead)):
        yield f"agreement, {case}", median_and_worst([o["confirm_ms"] for o in some])
    lone = output(HERE.parent / "load/measure.py", HERE.parent / "load/lone.toml", "--hosts", hosts)
    for ms, size in re.findall(r"outbreak adds: median host (\S+) ms.* (\S+) B", lone):
        yield COST, (1e3 * float(ms), float(size))


def floor(hosts):
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([FLOOR, "up", str(hosts), "0", folder, "127.0.0.1"], stdout=subprocess.DEVNULL, check=True)
        try:
            time.sleep(2)
            for event in range(EVENTS + 1):  # Event 0 is not timed. It warms the hosts up, as Cordon's hosts do when they start.
                output(FLOOR, "send", event, "ed25519", 0, "127.0.0.1")
                time.sleep(1)
            rows = [row for row in output(FLOOR, "stats", folder).splitlines() if not row.startswith("0:")]
        finally:
            output(FLOOR, "send", 99, "stop", 0, "127.0.0.1")
    assert all(f" hosts={hosts} " in row for row in rows), f"the floor missed hosts: {rows}"
    yield "delivery, no faults", median_and_worst([int(row.split("max=")[1]) for row in rows])


def gossipsub(hosts):
    result = run_peer("gossipsub", hosts)
    for case, key in (("no faults", "no_faults"), ("10% dead", "dead"), (SILENT, "dead_and_silent")):
        phase = result[key]
        yield f"delivery, {case}", (phase["last_ms"], None if phase["missed"] else phase["last_worst_ms"])
    yield COST, (1e3 * result["no_faults"]["cpu_ms_per_entry"], result["no_faults"]["bytes_per_entry"])


def serf(hosts):
    result = run_peer("serf", hosts, "--profile", "tuned", "--events", EVENTS, "--window", 15)
    for case, key in (("no faults", "healthy"), ("10% dead", "after_10pct_killed")):
        yield f"delivery, {case}", (result[key]["last_ms"], result[key]["last_worst_ms"])


def cometbft(_hosts):
    result = run_peer("cometbft", 31, "--profile", "tuned", "--degree", 12, "--txs", EVENTS, "--kill-one", 0, "--kill-f", 3)
    for case, key in (("no faults", "healthy"), ("ten dead leaders", "next_f_proposers_killed")):
        yield f"agreement, {case}", (result[key]["p50_ms"], result[key]["max_ms"])


def main():
    systems = {system.__name__: system for system in (cordon, floor, gossipsub, serf, cometbft)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=2000)
    parser.add_argument("--runs", type=int, default=3, help="0 only builds")
    parser.add_argument("--only", nargs="+", choices=systems, default=list(systems))
    parser.add_argument("--no-build", action="store_true")
    args = parser.parse_args()
    if not args.no_build:
        build(args.only)
    table = {}
    for _ in range(args.runs):
        for name in args.only:
            try:
                for case, times in systems[name](args.hosts):
                    cell = ", ".join("never" if ms is None else f"{ms:.0f}" for ms in times)
                    table.setdefault((case, name), []).append(cell)
            except subprocess.CalledProcessError as failure:
                table.setdefault(("failed", name), []).append(f"exit code {failure.returncode}")
            time.sleep(2)
    print(f"{args.hosts} hosts, {len(os.sched_getaffinity(0))} cores; each run's median and worst, in ms")
    for (case, name), cells in sorted(table.items()):
        print("|", " | ".join([case, name, *cells]), "|")


if __name__ == "__main__":
    main()
