#!/usr/bin/env python3
"""Runs a catch-up scenario on one machine, with as many hosts to a core as 40,000 hosts on 480 cores have.

The backlog is made on every core that this program may use. Once the backlog is in the log, the lab and its hosts are
pinned to the first few cores. In a run on many machines a datacenter fills whole machines, so all the hosts on a core
catch up together. To match that, this script turns a cut of one datacenter into a cut of four fifths of the fleet.
"""
import argparse, contextlib, json, os, pathlib, re, subprocess, sys, tempfile, time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2]))
from driver import HAS_RESULT, RELEASE, pin, status


def longest_log(out):
    configs = [path.read_text() for path in sorted(out.glob("fleet/hosts/*/agent.toml"))[::10]]
    answers = (status(pathlib.Path(api)) for text in configs for api in re.findall(r'(?m)^api = "(.*)"', text))
    return max((answer["height"] for answer in answers if answer), default=0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=pathlib.Path)
    parser.add_argument("--hosts", type=int, default=500)
    parser.add_argument("--cores", type=int, default=6)
    parser.add_argument("--cordon", default=RELEASE)
    args = parser.parse_args()
    scenario = args.scenario.read_text().replace('who = "datacenter"\ncount = 1', 'who = "ordinary"\ncount = "80%"')
    entries = int(re.search(r"(?m)^entries = (\d+)", scenario)[1])
    with tempfile.TemporaryDirectory() as folder:
        out = pathlib.Path(folder)
        (out / "s.toml").write_text(scenario)
        command = [args.cordon, "lab", "run", out / "s.toml", "--hosts", str(args.hosts), "--out", out]
        lab = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while lab.poll() is None and longest_log(out) < entries:
            time.sleep(0.5)
        hosts = subprocess.run(["pgrep", "-f", f"agent --config {out}/"], capture_output=True, text=True).stdout.split()
        assert hosts, "the lab ended before its backlog was in the log"
        for pid in [lab.pid, *hosts]:
            with contextlib.suppress(OSError):  # The process has exited.
                pin(pid, sorted(os.sched_getaffinity(0))[: args.cores])
        assert lab.wait() in HAS_RESULT, "the run could not be made"
        result = json.loads((out / "result.json").read_text())
    times = [(outbreak["confirm_ms"], outbreak["immunity_ms"]["max"]) for outbreak in result["outbreaks"]]
    print(f"{args.scenario.stem}: {len(hosts)} hosts pinned, {result['certificates']} blocks, caught up {result['catch_up_ms']},",
          f"confirmed and immune {times}, broke {({name: it['count'] for name, it in result['breaches'].items()})}")


main()
