#!/usr/bin/env python3
"""Measures whether the time to confirm depends on how many reports are pending, or on the packets that they cost.

A pending candidate is sent to 11 of the 31 members each second, and a new candidate is sent once to all 31.
So 100,000 pending reports cost the members as many packets as 35,500 new reports a second.
"""
import argparse, pathlib, re, statistics, sys

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2]))
from driver import RELEASE, ROOT, run_scenario

STAGES = ["witnessed", "admitted", "precommitted"]


def run(args, keys):
    scenario = (ROOT / f"testing/scenarios/{args.scenario}.toml").read_text()
    for key, value in (pair.split("=") for pair in keys.split(",")):
        scenario, found = re.subn(rf"(?m)^{key} = .*", f"{key} = {value}", scenario)
        scenario = scenario if found else f"{key} = {value}\n{scenario}"
    result = run_scenario(args.cordon, scenario, args.hosts)
    outbreaks = [outbreak for outbreak in result["outbreaks"] if outbreak["deadline_applies"]]
    stages = [f"{statistics.median(o['stages_ms'][stage] for o in outbreaks):.0f}" for stage in STAGES]
    confirms = [outbreak["confirm_ms"] for outbreak in outbreaks]
    print(f"{keys}: {len(outbreaks)} outbreaks, stages {'/'.join(stages)},",
          f"confirmed {statistics.median(confirms):.1f}, worst {max(confirms):.0f},",
          f"{result['cost']['packets_per_host']:.0f} packets a host,",
          f"{result['cost']['hosts_cores']:.1f} cores, broke {list(result['breaches'])}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("keys", nargs="+", help="the scenario keys to change, one argument for each run, such as pending=0,rate=35500")
    parser.add_argument("--scenario", default="standing-backlog")
    parser.add_argument("--hosts", type=int, default=2000)
    parser.add_argument("--cordon", default=RELEASE)
    args = parser.parse_args()
    for keys in args.keys:
        run(args, keys)


main()
