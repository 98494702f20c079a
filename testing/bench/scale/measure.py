#!/usr/bin/env python3
"""Prints rows for results.csv: what one outbreak costs at each size, on this machine.

The packets and CPU time are those of testing/scenarios/scale.toml, less those of a fleet that idles for the same time.
"""
import argparse, pathlib, statistics, sys, tomllib

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2]))
from driver import RELEASE, ROOT, run_scenario

SCENARIO = ROOT / "testing/scenarios/scale.toml"


def run(scenario, hosts):
    result = run_scenario(RELEASE, scenario, hosts)
    if result["breaches"]:
        print(f"# {hosts} hosts broke {list(result['breaches'])}")
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", type=int, nargs="*", default=[500, 1000, 2000, 5000, 10000])
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    scenario = SCENARIO.read_text()
    seconds = float(tomllib.loads(scenario)["duration"].removesuffix("s"))
    for hosts in args.hosts:
        idle = run(scenario.partition("[[event]]")[0], hosts)["cost"]
        results = [run(scenario, hosts) for _ in range(args.runs)]
        outbreaks = [outbreak for result in results for outbreak in result["outbreaks"]]
        delivery = [o["immunity_ms"]["max"] - o["confirm_ms"] for o in outbreaks]
        immunity = [o["immunity_ms"]["max"] for o in outbreaks]
        each = lambda key: sum(result["cost"][key] - idle[key] for result in results) / len(outbreaks)
        times = [f"{pick(ms):.0f}" for ms in (delivery, immunity) for pick in (statistics.median, max)]
        costs = [f"{each('packets_per_host'):.1f}", f"{each('hosts_cores') * seconds * 1e3 / hosts:.2f}"]
        print("one machine", hosts, idle["cores"], *times, *costs, sep=",", flush=True)


if __name__ == "__main__":
    main()
