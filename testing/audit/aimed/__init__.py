"""The aimed parts. Each founds a small fleet of its own, and attacks one kind of weakness in named steps.

A part's module gives `FLEET`, its fleet's shape; `STEPS`, and the `QUICK` ones among them that `short` runs; and
`CHECKS`, the checks of the whole record that apply to it. Each step states what it expects with `Trial.expect`.
"""

import asyncio
from importlib import import_module

import checker
import verdict
from history import History, read_record

from aimed.trial import ANY_FLEET, Trial

PARTS = ["holds", "limits", "traitor", "joins", "operators", "pairs", "network", "local"]
PARTS += ["transfer", "copying", "stalls"]


def run(options):
    part = import_module(f"aimed.{options.part}")
    steps = part.QUICK if options.quick else part.STEPS
    if options.only:
        known = {step.__name__: step for step in part.STEPS}
        steps = [known[name] for name in options.only]
    asyncio.run(Trial(options, **part.FLEET).perform(steps, part.CHECKS))
    return verdict.save(options.out, *check_record(read_record(options.out)))


def check_record(events):
    """What the part covered, and each check's breaches."""
    h = History(events)
    checks = h.of["fleet"][0]["checks"]
    # A part that was cut short has not read the hosts' logs and evidence, which the other checks need.
    breaches = checker.breaches(h, timed=False, only=checks if h.of["calm"] else ANY_FLEET)
    breaches["complete"] = [event["error"] for event in h.of["failed"]]
    breaches.setdefault("progress", [f"two minutes were not enough for this: {e['why']}" for e in h.of["stuck"]])
    for event in h.of["expected"]:
        breaches.setdefault(event["check"], []).extend([] if event["held"] else [f"{event['step']}: {event['breach']}"])
    seconds, load = h.of["end"][0]["at"] - h.began, checker.spread(event["load"] for event in h.of["machine"])
    covered = [f"{len(h.of['step'])} steps, {len(h.of['expected'])} expectations, {seconds:.0f} s; load a core: {load}"]
    covered += [f"{event['step']}: {event['words']}" for event in h.of["covered"]]
    return covered, breaches
