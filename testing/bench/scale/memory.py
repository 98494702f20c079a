#!/usr/bin/env python3
"""Prints the hosts' own memory (RssAnon) once they have been idle for ten seconds with many signatures in the log."""
import argparse, pathlib, re, statistics, subprocess, sys, tempfile

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2]))
from driver import RELEASE, memory_kib

# The rotation only makes the lab print a line, which tells this script when to measure.
SCENARIO = """
hosts = {hosts}
duration = "16s"
event = [
    {{ at = "1s", do = "backlog", entries = {signatures}, certificates = {certificates}, hurry = true }},
    {{ at = "11s", do = "rotate" }},
]
"""


def own_mb(lab):
    """Yields the anonymous memory of each child of the process `lab`."""
    tasks = pathlib.Path(f"/proc/{lab}/task")
    for host in " ".join(file.read_text() for file in tasks.glob("*/children")).split():
        yield memory_kib(host, "RssAnon") / 1024


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=200)
    parser.add_argument("--signatures", type=int, default=10000)
    parser.add_argument("--certificates", type=int, default=10000, help="at least this many")
    with tempfile.TemporaryDirectory() as out:
        pathlib.Path(f"{out}/memory.toml").write_text(SCENARIO.format(**vars(parser.parse_args())))
        command = [RELEASE, "lab", "run", f"{out}/memory.toml", "--out", f"{out}/out"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as lab:
            for line in lab.stdout:
                if re.search(r" s +rotate", line):
                    mb = sorted(own_mb(lab.pid))
                    print(f"{len(mb)} hosts, members included: least {mb[0]:.1f} MB, median {statistics.median(mb):.1f}, most {mb[-1]:.1f}")
        raise SystemExit(lab.returncode and line)


if __name__ == "__main__":
    main()
