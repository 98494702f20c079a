"""The rows about running servers. An attack counts as stopped if its connection was dropped with no reply."""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate
from math import ceil, inf
from typing import Any

from promises.judge.facts import CATCH_UP, Facts, Seen, grouped

DEADLINE, HOLD = 2, 1
WAIT_MAX = HOLD + 0.5  # A request may wait behind one that is held, and a start waits as long for a stuck agent.
ELECTION = 40
SAVE = 1  # An agent saves its table a moment after it has begun to enforce a signature.
KILLS = "kill", "worker", "reboot"


def is_stopped(call):
    return call["reply"] is None and call["error"] != "TimeoutError"


def met(h, host, start, end, harms):
    """Whether the server itself had one of these faults at some time in between."""
    faults = (fault for fault in h.of["server_fault"] if fault["host"] == host and fault["harm"] in harms)
    return any(fault["began"] < end and start < fault["at"] for fault in faults)


def is_cut_short(h, call):
    """A fault lasts until the new server has answered its first requests, and excuses none of those."""
    return call.get("why") != "first" and met(h, call["host"], call["sent"], call["at"], KILLS)


def is_detector(status):
    return any(server["detector"] for server in status["reply"].get("servers", []))


def outbreaks(h):
    """The first attacks on a bug that reached a detector on a healthy host."""
    for call in (call for call in h.of["asked"] if call.get("why") == "outbreak" and call["written"]):
        host, start = call["host"], call["written"]
        before = [status for status in h.statuses[host] if status["sent"] < call["sent"]][-1:]
        after = [status for status in h.statuses[host] if status["sent"] >= call["at"]][:1]
        if h.harmed(host, start - CATCH_UP, start + DEADLINE) or sum(map(is_detector, before + after)) < 2:
            continue
        if not met(h, host, call["sent"], call["at"], [*KILLS, "pause"]):
            yield call


def detection(h):
    for call in outbreaks(h):
        bug, host, start = call["bug"], call["host"], call["written"]
        first = min(h.enforced[bug], default=[inf])[0]
        if h.quorum(start, start + DEADLINE) or not h.harmed(host, start, min(first, h.calm)):
            yield Seen("S7", bug in h.in_log, start, (call, "never reaches the log"))


def has_had_time(h, host, since, call):
    """A host has 2 s to obey, or 5 s from the end of a fault that it has had meanwhile."""
    sent, at = call["sent"], call["at"]
    if sent < since + DEADLINE or at > h.left[host]:
        return False
    if not h.harmed(host, since - CATCH_UP, since + DEADLINE) and h.quorum(since, since + DEADLINE):
        return True
    ends = (fault["at"] for fault in h.of["fault"] if since - CATCH_UP < fault["at"] < sent - CATCH_UP)
    spans = ((end, max(end + CATCH_UP, since + DEADLINE)) for end in ends)
    return any(not h.harmed(host, *span) and h.quorum(*span) for span in spans)


def settled(h, bug, state):
    """A record that judges no time says when it had finished waiting for every server."""
    return min((it["at"] for it in h.of["settled"] if (it["bug"], it["state"]) == (bug, state)), default=inf)


def was_saved(h, call):
    """Whether the host had enforced this attack's signature, and had then stayed well for long enough to save it."""
    host = call["host"]
    times = (at for at, by in h.enforced[call["bug"]] if by == host and at + SAVE < call["sent"])
    return h.is_timed and any(not h.harmed(host, at, at + SAVE) for at in times)


def attacks_are_stopped(h):
    started = {call["bug"]: call["written"] for call in outbreaks(h) if h.quorum(call["sent"], call["sent"] + DEADLINE)}
    plain = {server["host"] for server in h.of["server"] if server["detect"] == "never"}
    for bug, calls in grouped((call for call in h.of["asked"] if call["bug"]), "bug").items():
        closed = min((command["sent"] for command in h.revokes[bug]), default=inf)
        since, owed = started.get(bug) or min(h.enforced[bug], default=[inf])[0], settled(h, bug, "stopped")
        armed = defaultdict(lambda: inf)
        for call in calls:
            host, sent, at = call["host"], call["sent"], call["at"]
            if at > closed or call["why"] == "late" or is_cut_short(h, call) and is_stopped(call):
                continue
            row = "S2" if call["why"] == "first" else "S6" if h.harmed(host, sent, at, "well") else "S1"
            if min(armed[host], owed) < sent:
                yield Seen(row, is_stopped(call), at, (call, "though this host's server had stopped that bug"))
            elif row == "S2" and was_saved(h, call):
                yield Seen(row, is_stopped(call), at, (call, "though its host had enforced that signature"))
            elif h.is_timed and has_had_time(h, host, since, call):
                shown = call, f"{sent - since:.2f} s after the outbreak"
                yield Seen(row, is_stopped(call), at, shown, sent - since - DEADLINE, since)
            # A detector also stops attacks that have no signature.
            if host in plain and is_stopped(call):
                armed[host] = min(armed[host], at)


def must_pass(h: Facts, revoked: float, call: dict[str, Any]) -> bool:
    host, sent, at = call["host"], call["sent"], call["at"]
    # A host that has only an old disk to go by may block the bug until it has caught up.
    is_behind = met(h, host, sent - CATCH_UP, at, ["reboot"]) and h.harmed(host, sent, at, "well")
    is_due = h.is_timed and has_had_time(h, host, revoked, call) and not is_behind
    return is_due or settled(h, call["bug"], "lifted") < sent


def own_signature_since(h: Facts, revoked: float, variants: list[dict[str, Any]]) -> float:
    """When a bug's second place got a signature of its own, from a detector that did not yet have to let it pass."""
    plain = {server["host"] for server in h.of["server"] if server["detect"] == "never"}
    for call in (call for call in variants if call["fault"] in h.in_log and call["host"] not in plain):
        first, wait = min(h.enforced[call["fault"]])[0], CATCH_UP + DEADLINE
        # A detection does not outlast a stretch in which its host and the committee are well.
        spans = ((start, start + wait) for start in range(ceil(call["sent"]), int(first) - wait))
        is_cause = all(h.harmed(call["host"], *span, "well") or not h.quorum(*span) for span in spans)
        if call["sent"] < first and is_cause and not must_pass(h, revoked, call):
            return first
    return inf


def revocations_lift(h):
    attacks = grouped(h.of["asked"], "bug")
    for command in (command for command in h.commands["revoke"] if command["code"] == 0):
        bug, done = command["bug"], command["at"]
        own = own_signature_since(h, done, [call for call in attacks[bug] if call["fault"] != bug])
        for call in (call for call in attacks[bug] if not is_cut_short(h, call)):
            sent, at = call["sent"], call["at"]
            if must_pass(h, done, call) and (call["fault"] == bug or at < own):
                shown = call, f"{sent - done:.2f} s after its revocation"
                yield Seen("S5", call["reply"], at, shown, sent - done - DEADLINE, done)


def legitimate_is_served(h):
    for call in (call for call in h.of["asked"] if not call["bug"] and not is_cut_short(h, call)):
        host, sent, at = call["host"], call["sent"], call["at"]
        for row in "S3", "B4":
            yield Seen(row, call["reply"], at, call)
        if h.harmed(host, sent, at, "well") and not met(h, host, sent, at, ["pause"]):
            took = at - sent - sum(h.stalled("recorder", sent, at)) if h.is_timed and at - sent > WAIT_MAX else 0
            yield Seen("S6", call["reply"], at, call)
            yield Seen("S6", took < WAIT_MAX, at, (call, f"took {took:.2f} s"), took - WAIT_MAX, sent)


def starts_are_prompt(h):
    for start in h.of["server"] * h.is_timed:
        host, sent, at = start["host"], start["sent"], start["at"]
        if h.harmed(host, sent, at, "well"):
            silences = (fault for fault in h.faults[host] if fault["harm"] in ("kill", "term", "pause"))
            is_silent = any(fault["in_force"] < sent and at < fault["ending"] for fault in silences)
            late = at - sent - WAIT_MAX - CATCH_UP * (not is_silent)
            yield Seen("S6", late < 0, at, (start, f"took {at - sent:.2f} s"), late, sent)


def nobody_is_harmed(h):
    """Each reply has a counter's value after the request. It must be whole, new, and above all that came before."""
    for end in h.of["worker_ended"]:
        was_killed = end["code"] == -9 and met(h, end["host"], end["at"] - 1 if h.is_timed else 0, end["at"], KILLS)
        yield Seen("S4", was_killed, end["at"], end)
    counters = defaultdict(list)
    for call in (call for call in h.of["asked"] if call["reply"]):
        counters[call["host"], call["start"], call["reply"][0], call["key"]].append(call)
    tried = Counter((call["host"], call["start"], call["key"]) for call in h.of["asked"] if not call["reply"])
    for (host, start, _, key), calls in counters.items():
        values = [call["reply"][1] for call in calls]
        times, highest, given = [call["at"] for call in calls], [0, *accumulate(values, max)], Counter(values)
        for call in calls:
            # `at` is rounded, so replies that were read within a millisecond of the request are left out.
            (_, left, right), owed = call["reply"], highest[bisect_left(times, call["sent"] - 0.001)]
            problems = {
                "half done": left != right,
                f"undone, since {owed} had been acknowledged": left <= owed,
                "acknowledged twice": given[left] > 1,
                "done twice": left > len(calls) + tried[host, start, key],
            }
            found = [words for words, is_so in problems.items() if is_so]
            yield Seen("S4", not found, call["at"], (call, found))


def a_detector_runs(h):
    """The fleet's own choice. A detector whose agent cannot be asked does not count."""
    left_to_fleet = {server["host"] for server in h.of["server"] if not server["detect"]}
    if left_to_fleet and h.is_timed:
        seen = sorted(s["at"] for host in left_to_fleet for s in h.statuses[host] if is_detector(s))
        times = [h.of["server"][0]["at"], *seen, h.calm]
        gap, at = max((later - earlier, later) for earlier, later in zip(times, times[1:], strict=False))
        yield Seen("S7", gap < ELECTION, at, f"the fleet chose no detector for {gap:.1f} s")


def covered(h):
    attacks = [call for call in h.of["asked"] if call["bug"]]
    faults = dict(Counter(fault["harm"] for fault in h.of["server_fault"]))
    words = f"servers: {len(h.of['asked']) - len(attacks)} legitimate requests, {len(attacks)} attacks"
    bugs, dropped = len({call["bug"] for call in attacks}), sum(map(is_stopped, attacks))
    return f"{words} on {bugs} bugs, {dropped} dropped; {faults}"


ROWS = [f"S{number}" for number in range(1, 8)]
CHECKS = [detection, attacks_are_stopped, revocations_lift, legitimate_is_served, starts_are_prompt]
CHECKS += [nobody_is_harmed, a_detector_runs]
