#!/usr/bin/env python3
"""What a backlog adds to confirmation, with the members among the other hosts and on cores of their own.

In a real fleet the liars' work is done on the liars' machines. In the lab it is not, unless the
members are moved apart. Plays scenarios/bad-leaders.toml, and prints medians in ms.
"""
import argparse, json, os, pathlib, statistics, subprocess, tempfile

ROOT = pathlib.Path(__file__).resolve().parents[2]
STAGES = ["witnessed", "admitted", "precommitted"]


def move_members(fleet, cores):
    ask = ["curl", "-s", "--unix-socket", fleet / "sockets/0.sock", "http://host/v1/status"]
    members = json.loads(subprocess.check_output(ask))["committee"]
    for member in members:
        pid = subprocess.check_output(["pgrep", "-f", f"{fleet}/hosts/{member}/"], text=True).strip()
        subprocess.run(["taskset", "-acp", ",".join(map(str, cores)), pid], stdout=subprocess.DEVNULL)


def run(args, pending, apart):
    scenario = (ROOT / "scenarios/bad-leaders.toml").read_text()
    scenario = scenario.replace("pending = 100000", f"pending = {pending}")
    scenario = scenario.replace("times = 20", f"times = {args.outbreaks}")
    scenario = scenario.replace('"104s"', f'"{5 * args.outbreaks + 2}s"')
    cores = sorted(os.sched_getaffinity(0))
    members, others = cores[: len(cores) * 5 // 8], cores[len(cores) * 5 // 8 :]
    with tempfile.TemporaryDirectory() as out:
        out = pathlib.Path(out)
        (out / "s.toml").write_text(scenario)
        command = [args.cordon, "lab", "run", out / "s.toml", "--hosts", str(args.hosts), "--out", out]
        confine = (lambda: os.sched_setaffinity(0, others)) if apart else None
        lab = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, preexec_fn=confine)
        for line in lab.stderr:
            if apart and "every host is ready" in line:
                move_members(out / "fleet", members)
        if lab.wait() not in (0, 1):  # a broken promise is a result too
            raise SystemExit(line)
        result = json.loads((out / "result.json").read_text())
    outbreaks = result["outbreaks"]
    stages = {stage: round(statistics.median(o["stages_ms"][stage] for o in outbreaks)) for stage in STAGES}
    confirms = [o["confirm_ms"] for o in outbreaks]
    print(f"{'apart' if apart else 'shared'}, {pending} pending: {stages},",
          f"confirmed {statistics.median(confirms):.1f}, worst {max(confirms):.0f},",
          f"{(result.get('junk') or {}).get('received', 0)} reports received, broke {list(result['breaches'])}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pending", type=int, nargs="*", default=[0, 100000])
    parser.add_argument("--hosts", type=int, default=2000)
    parser.add_argument("--outbreaks", type=int, default=12)
    parser.add_argument("--cordon", default=ROOT / "target/release/cordon")
    args = parser.parse_args()
    for pending in args.pending:
        for apart in (False, True):
            run(args, pending, apart)


main()
