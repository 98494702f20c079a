"""Holds a history against every promise, and says what the run covered."""

from collections import Counter
from statistics import median

import deadlines
import safety
from history import History
from inputs import LARGE


def breaches(h, timed, only=None):
    checks = safety.CHECKS + deadlines.CHECKS * timed
    return {check.__name__: list(check(h)) for check in checks if only in (None, check.__name__)}


def spread(values):
    values = list(values) or [0]
    return f"median {median(values):.2f}, worst {max(values):.2f}"


def coverage(h):
    calls = h.of["check"] + h.of["detections"]
    replies = Counter(call["reply"].get("verdict") or call["reply"].get("status") or "host down" for call in calls)
    harms = Counter(harm for _, harm in {(harm["episode"], harm["harm"]) for harm in h.of["harm"]})
    yield f"{len(h.hosts)} hosts, {h.roster.seats} seats, {max(e['at'] for e in calls) - h.began:.0f} s, faults {dict(harms)}"
    yield f"{len(h.entries)} entries, {len(h.signatures)} signatures, {len(h.revoked)} revoked, {h.chain.epoch} handovers"
    yield f"{len({e['episode'] for e in h.of['harm'] if h.handing_over(e['at'])})} faults began during a handover"
    yield f"{len(h.of['block'])} certificates verified, {sum(e['count'] for e in h.of['lies'])} lies told"
    yield f"{sum(len(e['served']) for e in h.of['kept'])} copies of {len(h.of['evidence'])} cases verified, for {len(h.cases)} signatures"
    yield f"liars asked for {len(h.of['pried'])} cases, and got {sum(e['answered'] for e in h.of['pried'])}: each may have those that it keeps"
    yield f"{len(h.of['disk'])} disks read, {sum(d['lock'] > d['block'] for d in h.of['disk'])} of them in the middle of a commit; {len(h.of['planted'])} forged"
    yield f"{len(calls)} calls, {sum(not call['bug'] for call in calls)} legitimate: {dict(replies)}"
    yield f"load a core: {spread(e['load'] for e in h.of['machine'])}; the audit late by: {spread(e['late'] for e in h.of['machine'])} s"


def timings(h):
    outbreaks = deadlines.outbreaks(h)
    yield f"{len(outbreaks)} outbreaks with no excuse, in s: confirmed {spread(o[2] for o in outbreaks)}; last host {spread(o[3] for o in outbreaks)}"
    large = {call["bug"] for call in h.of["detections"] if call["size"] >= LARGE}
    if times := [o[2] for o in outbreaks if o[0] in large]:
        yield f"{len(times)} of them with large inputs: confirmed {spread(times)}"
    yield f"{len(deadlines.catch_ups(h))} catch-ups, in s: {spread(c[0] for c in deadlines.catch_ups(h))}"


def judge(events, timed):
    """Prints the verdict, and returns whether every promise held."""
    h = History(events)
    found = breaches(h, timed)
    print(*coverage(h), *(timings(h) if timed else ["deadlines were not judged"]), sep="\n")
    for promise, words in found.items():
        print(f"{promise:18} {f'BROKEN {len(words)} times' if words else 'held'}", *words[:8], sep="\n    ")
    return not any(found.values())
