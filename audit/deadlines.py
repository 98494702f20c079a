"""Promises about time. A time is when the audit first saw the thing, so it is never too short."""

from functools import cache
from math import inf

from history import CATCH_UP

CONFIRM, INSTALL, ANSWER = 1, 2, 10


@cache
def outbreaks(h):
    """For each bug that has no excuse: (bug, start, seconds to confirm, seconds to the last host, that host).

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
        times = {host: h.reached(host, index, ready=False) - start for host in h.hosts}
        healthy = [
            (took, host) for host, took in times.items() if not h.harmed(host, start, start + min(took, INSTALL))
        ]
        found.append((bug, start, min(times.values()), *max(healthy, default=(0, None))))
    return found


@cache
def catch_ups(h):
    """For each host that came back: (seconds until it was ready and current, host, harm)."""
    found = []
    for host, spans in h.spans.items():
        for _, end, caught_up, harm in spans:
            if not any(end < other["at"] < min(caught_up, end + CATCH_UP) for other in h.of["harm"]):
                found.append((caught_up - end, host, harm))
    return found


def confirmed_in_1s(h):
    for bug, start, took, _, _ in outbreaks(h):
        if took > CONFIRM:
            yield f"{bug}, reported {h.when(start)}, took {took:.2f} s"


def installed_in_2s(h):
    for bug, start, _, took, host in outbreaks(h):
        if took > INSTALL:
            yield f"{bug}, reported {h.when(start)}, took {took:.2f} s to reach host {host}"


def caught_up_in_5s(h):
    for took, host, harm in catch_ups(h):
        if took > CATCH_UP:
            yield f"host {host} took {took:.2f} s after {harm['harm']} {harm['who']} {harm['disk']} ended {h.when(harm['end'])}"


def answered_in_10s(h):
    for call in h.of["check"] + h.of["detections"]:
        if call["at"] - call["sent"] > ANSWER and not h.harmed(call["host"], call["sent"], call["at"]):
            yield f"host {call['host']} took {call['at'] - call['sent']:.1f} s to answer {h.when(call['at'])}"


CHECKS = [confirmed_in_1s, installed_in_2s, caught_up_in_5s, answered_in_10s]
