"""The rows about a signature's life: how soon it is enforced, and that only a revocation lifts it."""

from collections import namedtuple
from math import inf

from promises.judge.facts import CATCH_UP, RESTARTS, Seen, may_pass, verdict

# A bug is open from the start, or from an `allow`, until it is revoked. `first` is when any host enforced it in that
# time, and `blocked` when each host first blocked it.
Life = namedtuple("Life", "bug opened closed checks first blocked")


def lives(h):
    for bug in sorted(bug for bug in {*h.checks, *h.detections} if bug and bug.startswith("patched/")):
        allows = [(command["at"], command["out"]["index"]) for command in h.allows[bug] if command["code"] == 0]
        for opened, index in [(0, 0), *allows]:
            closed = min((command["sent"] for command in h.revokes[bug] if command["sent"] > opened), default=inf)
            checks, blocked = [c for c in h.checks[bug] if opened < c["sent"] and c["at"] < closed], {}
            for check in checks:
                if verdict(check) == "block" and check["reply"].get("entry", inf) > index:
                    blocked.setdefault(check["host"], check["at"])
            first = min([*blocked.values(), *(at for at, _ in h.enforced[bug] if opened < at < closed)], default=inf)
            yield Life(bug, opened, closed, checks, first, blocked)


def stays_blocked(h):
    for life in lives(h):
        for check in life.checks:
            if check["code"] == 200 and life.first < check["sent"] and check["at"] < h.left[check["host"]]:
                yield from owed_block(h, life, check)


def owed_block(h, life, check):
    """`unchecked` is enough only from a host that has had a fault, or has been without a quorum, in the last 5 s."""
    host, sent, at, first = check["host"], check["sent"], check["at"], life.first
    fault, held = h.last_fault(host, at), verdict(check) == "block"
    if not held and "unchecked" in check["reply"]:
        held = h.harmed(host, sent - CATCH_UP, at) or not h.quorum(sent - CATCH_UP, at)
    upgrading = any(command["sent"] < sent < command["at"] + 3 for command in h.commands["upgrade"])
    shown = check, f"which the fleet blocked {sent - first:.2f} s before"
    restarted = fault and fault["harm"] in RESTARTS and first + 0.5 < fault["ending"] and sent < fault["at"] + CATCH_UP
    if restarted and (fault["began"] > first + 0.5 or fault["harm"] == "new" or h.quorum(first, first + 0.5)):
        yield Seen("D26", held, at, shown)
    elif life.blocked.get(host, inf) < sent:
        for row in ["D3", "D2"] + ["D56"] * upgrading:
            yield Seen(row, held, at, shown)
    elif sent > first + 2 and not h.harmed(host, first, at):
        for row in ["D3"] + ["D56"] * upgrading:
            yield Seen(row, held, at, shown, sent - first - 2, first)
    elif fault and sent > max(fault["at"] + CATCH_UP, first + 2) and h.quorum(fault["at"], sent):
        yield Seen("B9", held, at, shown)


def is_taken(call):
    """A host that keeps a detection has not refused it, so the deadlines apply."""
    return call["code"] in (200, 202) or "kept" in call["reply"]


def circumstances(h, start, reporters):
    """The rows that promise the deadlines again for an outbreak of this kind, or at such a time."""
    faults = h.during(start, start + 1)
    lies = {fault.get("name") for fault in faults}
    down = {host for fault in faults if fault["harm"] != "lie" for host in fault["hosts"]}
    applies = {
        "D1": reporters <= h.f,
        "B12": reporters > h.f + 1 or "junk_storm" in lies,
        "B13": len(down) >= len(h.statuses) // 10,
        "B14": "bad_leaders" in lies,
        "B15": len(h.committees(start - 1, start + 1)) > 1,
        "D34": any(fault.get("datacenter") for fault in faults),
        "D45": any(fault["harm"] == "lie" for fault in faults),
    }
    return [row for row in applies if applies[row]]


def deadlines(h):
    """They count from when the f+1-th detection, or the only one, had been written to its host's socket."""
    for life in lives(h):
        calls = [c for c in h.detections[life.bug] if life.opened < c["sent"] < life.closed and c["why"] == "outbreak"]
        # Row B10 lets an overloaded host refuse a report, if it says so.
        if not calls or any(call["code"] == 429 and "kept" not in call["reply"] for call in calls):
            continue
        calls = sorted((call for call in calls if is_taken(call)), key=lambda call: call["written"])
        if not calls:
            continue
        start = calls[: h.f + 1][-1]["written"]
        end = min(life.first, start + 1)
        if life.closed < start + 2 or not h.quorum(start, end):
            continue
        if any(h.harmed(call["host"], start - CATCH_UP, end) for call in calls[: h.f + 1]):
            continue
        yield from outbreak(h, life, start, calls)


def outbreak(h, life, start, calls):
    rows = circumstances(h, start, len(calls)) + ["D53"] * bool(life.opened)
    what, took = f"{life.bug} ({len(calls)} detections of {calls[0]['size']} bytes)", life.first - start
    for row in rows + ["B7"] * (len(calls) > h.f):
        yield Seen(row, took <= 1, start, f"{what} is confirmed after {took:.2f} s", took - 1)
    if not h.quorum(start, min(life.first, start + 2)):
        return

    def at_healthy_hosts(pairs):
        first = {}
        for at, host in sorted(pair for pair in pairs if pair[0] > life.opened):
            first.setdefault(host, at)
        return [at - start for host, at in first.items() if not h.harmed(host, start, min(at, life.closed))]

    times = at_healthy_hosts(h.enforced[life.bug] | {(at, host) for host, at in life.blocked.items()})
    for check in life.checks:
        if may_pass(check) and life.blocked.get(check["host"], inf) > check["sent"]:
            times += [check["sent"] - start] * (not h.harmed(check["host"], start, check["at"]))
    took = max(took, *times, 0)
    for row in rows + ["B8"] * (len(calls) > h.f):
        yield Seen(row, took <= 2, start, f"{what} reaches its last host after {took:.2f} s", took - 2)
    if (times := at_healthy_hosts(h.logged[life.bug])) and h.quorum(start, start + min(*times, 2)):
        words = f"{what} is in the first log after {min(times):.2f} s, and in the last after {max(times):.2f} s"
        yield Seen("D17", min(times) <= 1 and max(times) <= 2, start, words, max(min(times) - 1, max(times) - 2))


def revocations(h):
    for command in (command for command in h.commands["revoke"] if command["code"] == 0):
        bug, done, obeyed = command["bug"], command["at"], {}
        for status in h.of["status"]:
            if status["reply"].get("height", 0) >= command["out"]["index"]:
                obeyed.setdefault(status["host"], status["at"])
        allowed = min((allow["sent"] for allow in h.allows[bug] if allow["sent"] > command["sent"]), default=inf)
        for check in h.checks[bug]:
            host, sent, at, lifted = check["host"], check["sent"], check["at"], verdict(check) != "block"
            if not done < sent < at < min(allowed, h.left[host]) or check["code"] != 200:
                continue
            shown = check, f"{sent - done:.2f} s after its revocation"
            if obeyed.get(host, inf) < sent:
                for row in "D19", "D52":
                    yield Seen(row, lifted, at, shown)
            # A host that was away for the revocation has its 5 s to catch up, unless it had already obeyed.
            healthy = not h.harmed(host, command["sent"], at) or not h.harmed(host, sent - CATCH_UP, at)
            if sent > done + 2 and (healthy or obeyed.get(host, inf) < sent):
                yield Seen("D51", lifted, at, shown)


CHECKS = [stays_blocked, deadlines, revocations]
