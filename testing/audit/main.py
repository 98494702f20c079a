"""Checks Cordon's promises from outside. Exits with 0 if all held, and 1 if one broke."""

import argparse
import asyncio
import os
import shutil
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import aimed
import doctor
import doctor_races
import suites
import verdict
from checker import check_record
from drive import Run
from history import read_record
from plan import GUARDED, PRUNING, SERVICES, Plan
from promises import page
from promises import suite as promises
from relay import RECORDERS_NICENESS, go_ahead_of_hosts


def folder(text):
    return Path(text).resolve()


def cores(text):
    first, last = map(int, text.split("-"))
    return set(range(first, last + 1))


def parse():
    parser = argparse.ArgumentParser(prog="testing/audit/run", description=__doc__)
    modes = parser.add_subparsers(dest="mode", required=True)
    short = modes.add_parser("short", help="a quick pass of every kind of part, with no deadlines")
    full = modes.add_parser("full", help="every part, several at a time, with deadlines")
    part = modes.add_parser("aimed", help="one aimed part")
    part.add_argument("part", choices=aimed.PARTS)
    part.add_argument("--quick", action="store_true", help="as in `short`")
    part.add_argument("--only", nargs="+", metavar="STEP", help="run just these of its steps")
    rows = modes.add_parser("promises", help="a result for each row of docs/promises.md; needs root")
    rows.add_argument("--only", nargs="+", metavar="PART", choices=[part.name for part in promises.PARTS])
    rows.add_argument("--no-slow", dest="slow", action="store_false", help="leave out the guides and the examples' trials")
    rows.add_argument("--write", action="store_true", help="put the results in docs/promises.md")
    rows.add_argument(
        "--spare-cores", type=cores, default=set(), metavar="A-B", help="run the parts with no deadlines on these, meanwhile"
    )
    rows.set_defaults(seconds=0, deadlines=False)
    tables = modes.add_parser("page", help="renew the open bugs in docs/promises.md, and put in these runs' results")
    tables.add_argument("runs", type=folder, nargs="*")
    row = modes.add_parser("promise", help="one of the parts that only `promises` has")
    row.add_argument("part", choices=[part.name for part in promises.PARTS if part.words[0] == "promise"])
    row.add_argument("--only", nargs="+", metavar="STEP", help="run just these of its steps")
    one = modes.add_parser("fleet", help="one fleet, or this machine's share of one")
    merge = modes.add_parser("check", help="check a record again, or those of several machines together")
    merge.add_argument("records", type=folder, nargs="+")
    merge.add_argument("--deadlines", action="store_true")
    for mode in short, full, one, part, rows, row:
        mode.add_argument("--cordon", type=folder, default=SERVICES.parent / "target/release/cordon")
        mode.add_argument("--out", type=folder, help="for the record; by default a new temporary folder")
        mode.add_argument("--seed", type=int, default=1)
        mode.add_argument("--port", type=int, default=12000, help="the first UDP port; a host takes two")
    for mode in rows, row:
        mode.add_argument("--first-release", type=folder, metavar="PROGRAM", help="0.1.0, for the part `upgraded`")
        mode.add_argument("--last-release", type=folder, metavar="PROGRAM", help="for `rolled`; by default --cordon")
    full.add_argument("--seconds", type=int, default=suites.SECONDS, help="of faults, for each fleet")
    full.add_argument("--cores", type=int, default=12, help="how many to keep busy; more makes the run shorter")
    one.add_argument("--seconds", type=int, default=900, help="0 for one each of a few faults")
    full.add_argument("--no-deadlines", dest="deadlines", action="store_false", help="for a busy machine")
    one.add_argument("--deadlines", action="store_true")
    one.add_argument("--hosts", type=int, default=30)
    one.add_argument("--committee", type=int, default=7)
    one.add_argument("--loss", type=float, default=0, help="the share of packets that is lost")
    one.add_argument("--large", action="store_true", help="pad the inputs of one bug in three to 16 KB or more")
    one.add_argument("--at-handover", action="store_true", help="rotate the committee just before each fault")
    one.add_argument("--beyond", action="store_true", help="also take the disks of f+1 members, or of all")
    one.add_argument("--races", action="store_true", help="aim the faults at moments when the log is held up")
    one.add_argument("--pruning", action="store_true", help="take checkpoints often, and keep little of the log")
    one.add_argument("--hostile", action="store_true", help="replay, reorder, redirect and damage datagrams")
    one.add_argument("--work", type=folder, help="for the hosts' keys and disks; by default in --out")
    one.add_argument("--machines", default="127.0.0.1", help="every machine's address, with commas between")
    one.add_argument("--place", type=int, default=0, help="this machine's place in that list")
    one.add_argument("--start", type=int, help="when the load starts on every machine, in Unix seconds")
    one.add_argument("--resume", action="store_true", help="carry on after a power cut")
    one.add_argument(
        "--doctor", action="store_true", help="then plant breaches in the record, which the checker must find"
    )
    short.set_defaults(seconds=0, deadlines=False, cores=max(4, len(os.sched_getaffinity(0))))
    options = parser.parse_args()
    if options.mode == "fleet" and ("," in options.machines or options.resume) and not (options.start and options.out):
        parser.error("give --out, and the same --start on every machine")
    if (
        options.mode == "fleet"
        and "," in options.machines
        and (options.at_handover or options.races or options.pruning)
    ):
        parser.error("--at-handover, --races and --pruning need the whole fleet on one machine")
    return options


def drive(options):
    machines = [socket.gethostbyname(name) for name in options.machines.split(",")]
    plan = Plan(
        options.seed,
        options.hosts,
        options.committee,
        machines,
        options.place,
        options.port,
        **PRUNING if options.pruning else {},
    )
    options.work = options.work or options.out / "hosts"
    if (options.out / "record.jsonl").exists() != options.resume:
        sys.exit("a new run needs an --out with no record, and --resume needs the one that has it")
    options.work.mkdir(parents=True, exist_ok=True)
    go_ahead_of_hosts(RECORDERS_NICENESS)
    asyncio.run(Run(plan, options).run())
    return plan


def one_fleet(options):
    plan, module = drive(options), doctor_races if options.races else doctor
    events = read_record(options.out)
    covered, breaches = check_record(events, options.deadlines)
    if options.doctor and not any(breaches.values()):
        breaches["doctored_records_caught"] = doctor.doctor(events, plan, module.__name__)
    return verdict.save(options.out, covered, breaches)


def main(options):
    if options.mode == "page":
        return page.write(options.runs)
    if options.mode == "check":
        events = [event for record in options.records for event in read_record(record)]
        if any(event["what"] == "output" for event in events):
            return verdict.save(None, *promises.check_record(events))
        is_aimed = any(event["what"] == "step" for event in events)
        return verdict.save(None, *aimed.check_record(events) if is_aimed else check_record(events, options.deadlines))
    for name in GUARDED:
        subprocess.run([options.cordon, "service", "build", SERVICES / name], check=True, stdout=subprocess.DEVNULL)
    temporary = not options.out
    options.out = options.out or Path(tempfile.mkdtemp(prefix="audit-"))
    options.out.mkdir(parents=True, exist_ok=True)
    print("the record is in", options.out, flush=True)
    if options.mode == "fleet" and "," in options.machines:
        return bool(drive(options))
    modes = {"fleet": one_fleet, "aimed": aimed.run, "promises": promises.run, "promise": promises.run_part}
    held = modes.get(options.mode, suites.run)(options)
    if held and temporary and options.mode not in ("full", "promises"):
        shutil.rmtree(options.out)
    return held


if __name__ == "__main__":
    sys.exit(0 if main(parse()) else 1)
