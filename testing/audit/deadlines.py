"""Promises about time. A time is when the audit first saw the thing, so it is never too short."""

from collections import namedtuple
from functools import cache
from math import inf

from confirmation import lapses
from history import CATCH_UP, RESTARTS, is_late

CONFIRM, INSTALL, ANSWER = 1, 2, 10
# In seconds from `start`: the first host to enforce it and the last healthy one, and then the same two for its entry.
Outbreak = namedtuple("Outbreak", "bug start confirmed installed host ordered logged")


@cache
def outbreaks(h):
    """One for each bug that has no excuse.

    The clock starts at the first report to a healthy host, whatever the reply. The excuses are those
    promised: more than f members out, the reporter out, and overload, which here is a flood.
    """
    first, found = {}, []
    for call in sorted(h.of["detections"], key=lambda call: call["sent"]):
        if call["bug"] and not h.harmed(call["host"], call["sent"], call["sent"] + CONFIRM):
            first.setdefault(call["bug"], call)
    floods = [harm for harm in h.of["harm"] if harm["harm"] == "flood"]
    for bug, call in first.items():
        start, index = call["sent"], min(h.indexes.get(bug) or [inf])
        if h.longest(start) >= index or h.no_quorum(start, start + CONFIRM):
            continue
        if any(flood["at"] <= start <= flood["end"] + CATCH_UP for flood in floods):
            continue
        signatures = h.enforcement.signatures.get(bug, [])
        enforced = {host: min((h.enforcement.shown(host, s) for s in signatures), default=inf) for host in h.hosts}
        logged = {host: h.reached(host, index, ready=False) for host in h.hosts}
        to_the_log = min(logged.values()) - start, last(h, start, logged)[0]
        if h.held_up(start, start + INSTALL):
            to_the_log = 0, 0
        found.append(Outbreak(bug, start, min(enforced.values()) - start, *last(h, start, enforced), *to_the_log))
    return found


def last(h, start, times):
    """The seconds until the last healthy host's time, and that host."""
    healthy = ((at - start, host) for host, at in times.items() if not h.harmed(host, start, min(at, start + INSTALL)))
    return max(healthy, default=(0, None))


@cache
def catch_ups(h):
    """For each host that came back: (seconds until it was ready and current, host, harm)."""
    found = []
    for host, spans in h.spans.items():
        for _, end, caught_up, harm in spans:
            if not any(end < other["at"] < min(caught_up, end + CATCH_UP) for other in h.of["harm"]):
                found.append((caught_up - end, host, harm))
    return found


@cache
def returns(h):
    """For each host that came back while signatures were unordered: (seconds until it enforced them all, host, harm)."""
    e, found = h.enforcement, []
    for harm in h.of["harm"]:
        end = harm["end"]
        owed = [s for s, at in e.listed.items() if at < end and e.ordered(s) > harm["height"]]
        for host in harm["hosts"] if owed else []:
            started = e.started(host, end) if harm["harm"] in RESTARTS else 0
            enforced = max(end, *(e.shown(host, s, started) for s in owed))
            if not any(end < other["at"] < min(enforced, end + CATCH_UP) for other in h.of["harm"]):
                found.append((enforced - end, host, harm))
    return found


def confirmed_in_1s(h):
    for bug, start, took, *_ in outbreaks(h):
        if took > CONFIRM:
            yield f"{bug}, reported {h.when(start)}, took {took:.2f} s"


def installed_in_2s(h):
    for bug, start, _, took, host, *_ in outbreaks(h):
        if took > INSTALL:
            yield f"{bug}, reported {h.when(start)}, took {took:.2f} s to reach host {host}"


def ordered_in_1s(h):
    for bug, start, *_, took, _ in outbreaks(h):
        if took > CONFIRM:
            yield f"{bug}, reported {h.when(start)}, took {took:.2f} s to get its entry"


def logged_in_2s(h):
    for bug, start, *_, took in outbreaks(h):
        if took > INSTALL:
            yield f"{bug}, reported {h.when(start)}, took {took:.2f} s to reach every log"


def enforced_in_5s(h):
    for took, host, harm in returns(h):
        if took > CATCH_UP:
            yield f"host {host} took {took:.2f} s to enforce what was confirmed when {harm['harm']} ended {h.when(harm['end'])}"


def no_lapse(h):
    """No host allows what it has once enforced, even if only its own memory had the certificate when it was killed."""
    for call, _ in lapses(h):
        yield f"host {call['host']} allowed {call['bug']}, which it had enforced, {h.when(call['at'])}"


def caught_up_in_5s(h):
    for took, host, harm in catch_ups(h):
        if took > CATCH_UP:
            yield f"host {host} took {took:.2f} s after {harm['harm']} {harm['who']} {harm['disk']} ended {h.when(harm['end'])}"


def answered_in_10s(h):
    for call in h.of["check"] + h.of["detections"]:
        if call["at"] - call["sent"] > ANSWER and not h.harmed(call["host"], call["sent"], call["at"]):
            yield f"host {call['host']} took {call['at'] - call['sent']:.1f} s to answer {h.when(call['at'])}"


def checked_in_1s(h):
    for call in filter(is_late, h.of["check"]):
        yield f"host {call['host']} was too busy to check {call['bug'] or 'a request'} {h.when(call['at'])}"


CHECKS = [
    checked_in_1s,
    confirmed_in_1s,
    installed_in_2s,
    ordered_in_1s,
    logged_in_2s,
    enforced_in_5s,
    no_lapse,
    caught_up_in_5s,
    answered_in_10s,
]
