"""What `promises` runs: fleets under load, directed steps, and the quick pass of the audit's other parts."""

import asyncio
import os
import traceback
from argparse import Namespace
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from importlib import import_module
from math import inf

import suites
import verdict
from history import read_record
from relay import RECORDERS_NICENESS, go_ahead_of_hosts
from steps import Stuck
from suites import Part

from promises import judge, lab, page, planted, rows, stalls, under_load
from promises.servers import in_turn
from promises.stage import Stage


def part(name, cores):
    return Part(name, cores, ["promise", name])


# Parts that check deadlines claim enough cores not to be starved.
TIMED = [part("faults", 3), part("rapid", 3), part("liars", 6), part("31-seats", 6), part("padded", 6)]
TIMED += [part("deadlines", 4), part("disks", 2), part("crossed", 3), part("upkeep", 3)]
TIMED += [part("servers", 6), part("upgraded", 6), part("rolled", 6)]
UNTIMED = [part("changes", 1), part("guard", 0.5), part("commands", 0.5), part("detectors", 0.5), part("sandbox", 1)]
UNTIMED += [part("sequences", 1), part("rollout", 1), part("founding", 1), part("containers", 1), suites.aimed("stalls")]
UNTIMED += [each._replace(name=each.name.replace("faults", "relayed"), cores=0.5) for each in suites.SHORT]
SLOW = [part("documents", 6), part("examples", 6)]
PARTS = TIMED + UNTIMED + SLOW
SECONDS_MAX = 420  # For one part, so that a part that hangs does not cost the results of the others.


def run(options):
    """No other part takes the cores of one that checks deadlines: the others wait, or have the spare cores."""
    names, commit = options.only or [each.name for each in TIMED + UNTIMED + SLOW * options.slow], page.commit()
    if "upgraded" in names and not options.first_release:
        raise SystemExit("the part `upgraded` needs --first-release, with the program of commit 388460d0")
    timed, *others = ([each for each in group if each.name in names] for group in (TIMED, UNTIMED, SLOW))
    own, spare = os.sched_getaffinity(0) - options.spare_cores, options.spare_cores
    with ThreadPoolExecutor(2 if spare else 1) as pool:
        runs = [pool.submit(perform_on, own, options, [timed]), pool.submit(perform_on, spare or own, options, others)]
    held = rows.table([folder for each in runs for folder in each.result()], commit)
    return (page.write([options.out]) if options.write else True) and held


def perform_on(cores, options, groups):
    """On Linux the cores are a property of the thread, and the processes that it starts inherit them."""
    os.sched_setaffinity(0, cores)
    options = Namespace(**vars(options) | {"cores": len(cores)})
    limits = (inf if options.only or any(each in SLOW for each in group) else SECONDS_MAX for group in groups)
    return [folder for each in zip(groups, limits) for folder in suites.perform(options, *each)]


def run_part(options):
    if options.part not in [each.name for each in SLOW]:
        lab.own_network()
    if options.part == "in_turn":
        return servers_in_turn(options)
    if options.part not in under_load.SHAPES:
        return directed(options)
    stalls.watch_machine(options.out)
    go_ahead_of_hosts(RECORDERS_NICENESS)
    shape = under_load.SHAPES[options.part]
    founder = {"upgraded": options.first_release, "rolled": options.last_release}.get(options.part) or options.cordon
    asyncio.run(under_load.record(options.cordon, options.out, shape, options.seed, founder))
    events = read_record(options.out)
    covered, breaches = check_record(events)
    for doubt in ("", judge.DOUBTFUL) * bool(shape.row):
        kept = (row for row in breaches if row.endswith(judge.DOUBTFUL) == bool(doubt))
        breaches[shape.row + doubt] = [f"{row}: {words}" for row in kept for words in breaches[row]]
    if options.part == "faults":
        breaches["planted_breaches_found"] = planted.missed(events)
    if shape.has_servers:
        breaches["planted_breaches_found"] = planted.missed(events, [planted.in_the_servers])
    return verdict.save(options.out, covered, breaches)


def servers_in_turn(options):
    asyncio.run(perform(in_turn.record, Stage(options.cordon, options.out, options.seed)))
    events = read_record(options.out)
    if failures := [event["error"] for event in events if event["what"] == "failed"]:
        return verdict.save(options.out, ["the servers' steps did not finish"], {"complete": failures})
    breaches, tried = judge.judge(events, judge.servers.CHECKS)
    breaches["complete"] = [f"{row} was not tried" for row in judge.servers.ROWS if not tried[row]]
    breaches["planted_breaches_found"] = planted.missed(events, [planted.in_the_servers])
    return verdict.save(options.out, [judge.servers.covered(judge.Facts(events))], breaches)


def check_record(events):
    breaches, tried = judge.judge(events)
    return [*judge.covered(events), f"observations: {dict(sorted(tried.items()))}"], dict(sorted(breaches.items()))


def directed(options):
    steps, breaches = import_module(f"promises.steps.{options.part}").STEPS, defaultdict(list, complete=[])
    steps = [step for step in steps if not options.only or step.__name__ in options.only]
    for step in steps:
        folder = options.out / step.__name__
        asyncio.run(perform(step, Stage(options.cordon, folder, options.seed)))
        for event in read_record(folder):
            if event["what"] == "expected":
                breaches[event["row"]] += [] if event["held"] else [f"{step.__name__}: {event['breach']}"]
            elif event["what"] == "failed":
                breaches["complete"].append(f"{step.__name__}: {event['error']}")
    return verdict.save(options.out, [f"{len(steps)} directed steps"], dict(breaches))


async def perform(step, stage):
    try:
        await step(stage)
    except Stuck as stuck:
        stage.fleet.note("failed", error=f"it waited in vain until {stuck}")
    except Exception:
        stage.fleet.note("failed", error=traceback.format_exc()[-1000:])
    finally:
        await stage.fleet.down()
