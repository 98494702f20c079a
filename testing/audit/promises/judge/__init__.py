"""Holds the record of a fleet under load against the rows of docs/promises.md. It reads nothing but the record."""

from collections import Counter, defaultdict

from promises.judge import answers, hosts, log, servers, signatures
from promises.judge.facts import Facts

CHECKS = log.CHECKS + signatures.CHECKS + hosts.CHECKS + answers.CHECKS + servers.CHECKS
DOUBTFUL = " doubtful"


def judge(events, checks=CHECKS):
    """Returns each row's breaches in words, and how many observations each row had.

    A miss of a deadline that the machine's own stalls could explain is listed apart, under the row's name and DOUBTFUL.
    """
    h, breaches, tried = Facts(events), defaultdict(list), Counter()
    for seen in (seen for check in checks for seen in check(h)):
        tried[seen.row] += 1
        breaches.setdefault(seen.row, [])
        if not seen.held:
            start, end = (seen.at, seen.at + 2) if seen.since is None else (seen.since, seen.at)
            # An outbreak waits for a core about twice, and for the disk about three times.
            stall = sum(times * max(h.stalled(of, start, end), default=0) for of, times in (("cpu", 2), ("disk", 3)))
            words = f"at {seen.at - h.began:.2f} s, near {near(h, start, end)}, stalls of {stall:.2f} s: {seen.shown}"
            breaches[seen.row + DOUBTFUL * (stall > seen.late)].append(words)
    return dict(breaches), tried


def near(h, start, end):
    faults = [fault.get("name") or fault["harm"] + " flood" * ("flood" in fault) for fault in h.during(start - 5, end)]
    commands = [kind for kind, given in h.commands.items() for c in given if c["sent"] < end and start - 1 < c["at"]]
    return list(dict.fromkeys(faults + commands))


def covered(events):
    h = Facts(events)
    calls = sum(len(h.of[what]) for what in ("check", "detections", "status", "log"))
    faults = Counter(fault.get("name") or f"{fault['harm']} {fault['disk']}" for fault in h.of["fault"])
    yield f"{len(h.statuses)} hosts, {3 * h.f + 1} seats, {faults.total()} faults, {calls} calls, {len(h.log)} entries"
    yield f"faults: {dict(faults)}; {sum(fault.get('lies', 0) for fault in h.of['fault'])} lies"
    if h.of["server"]:
        yield servers.covered(h)
    yield f"commands: { {kind: len(given) for kind, given in h.commands.items()} }"
    yield f"worst stalls, in s: { {of: round(max(h.stalled(of, h.began, h.calm), default=0), 2) for of in ('cpu', 'disk', 'recorder')} }"
