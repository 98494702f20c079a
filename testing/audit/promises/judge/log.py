"""The rows about the log: its certificates, its order, and that it loses nothing."""

from collections import Counter, defaultdict
from math import inf

from promises.judge.facts import Seen, verdict


def reports(h, entry, at):
    """Reports stand across one handover, if the exploit was out before it. An unseen committee shows nothing."""
    epoch = entry["epoch"]
    may_be_inherited = epoch > min(h.seats) and h.released(h.bug(entry)) < h.seated.get(epoch, inf)
    committees = [h.seats.get(it) for it in (epoch, epoch - may_be_inherited)]
    is_backed = any(len(set(entry["reporters"]) - set(seats)) > h.f for seats in committees if seats)
    if is_backed or all(committees) or len(set(entry["reporters"])) <= h.f:
        yield Seen("B3", is_backed, at, entry)


def certificates(h):
    for call in h.of["log"] + h.of["confirmed"]:
        for entry in call["reply"].get("entries", []) + call["reply"].get("signatures", []):
            signers = set(entry["signers"])
            yield Seen("B1", len(signers) > 2 * h.f, call["at"], entry)
            if "signers_epoch" in entry:
                is_inherited = entry["kind"] == "signature" and entry["signers_epoch"] == entry["epoch"] - 1
                for row in "B1", "D20":
                    yield Seen(row, is_inherited, call["at"], entry)
            if sat := h.seats.get(entry.get("signers_epoch", entry.get("epoch"))):
                for row in "B1", "D20":
                    yield Seen(row, signers <= set(sat), call["at"], entry)
            if "reporters" in entry:
                yield from reports(h, entry, call["at"])
            if entry.get("kind", "signature") == "signature":
                # Only the bugs of `fresh` that a flood or a liar was given have their names in the record.
                bug = h.bug(entry)
                shown = bug and (bug.startswith("fresh/") or h.detections[bug] or bug in h.held)
                yield Seen("B2", shown, call["at"], entry)


def one_log(h):
    for page in h.of["log"]:
        for index, entry in enumerate(page["reply"].get("entries", []), page["first"]):
            first = h.log[entry["index"]]
            same = all(
                first.get(key) == entry.get(key) for key in ("hash", "kind", "bug", "build", "certificate", "epoch")
            )
            yield Seen("B5", same and entry["index"] == index, page["at"], (page["host"], first, entry))
            yield Seen("D21", entry["index"] == index, page["at"], f"a page from {page['first']} has a gap")
    for status in (status for statuses in h.statuses.values() for status in statuses):
        reply = status["reply"]
        yield Seen("B5", reply["committee"] == h.seats[reply["epoch"]], status["at"], status)
        if reply["height"] in h.log:
            for row in "B5", "D21":
                yield Seen(row, reply["head"] == h.log[reply["height"]]["hash"], status["at"], status)


def nothing_is_lost(h):
    """Terms end by the clock, so the log may grow while it is read. Each host owes what any had shown 2 s before."""
    final, owed = defaultdict(int), h.height(h.calm - 2)
    for page in (page for page in h.of["log"] if page["sent"] >= h.calm):
        final[page["host"]] += len(page["reply"].get("entries", []))
    for host in (host for host in h.statuses if h.left[host] > h.calm):
        yield Seen("B6", final[host] >= owed, h.calm, f"host {host} ends with {final[host]} of {owed} entries")
    for bug, checks in h.checks.items():
        if bug and (h.enforced[bug] or any(verdict(check) == "block" for check in checks)):
            yield Seen("D16", bug in h.in_log, h.calm, f"{bug} was blocked, and is not in the log")
    for call in (call for call in h.of["detections"] if call["bug"]):
        lost = (f["disk"] != "kept" or f["harm"] == "lie" for f in h.faults[call["host"]] if f["at"] > call["sent"])
        is_kept = "kept" in call["reply"] and h.left[call["host"]] > h.calm and not any(lost)
        if call["code"] == 202 or is_kept:
            for row in "D14", "B10":
                yield Seen(row, call["bug"] in h.in_log, call["at"], call)


def entries_are_true(h):
    for (bug, _), count in Counter((h.bug(entry), entry["build"]) for entry in h.signatures).items():
        yield Seen("D18", count <= 1 + len(h.allows[bug]), h.calm, f"{bug} has {count} entries on one build")
    for check in (check for check in h.of["check"] if "entry" in check["reply"]):
        yield Seen("D20", h.bug(h.log.get(check["reply"]["entry"], {})) == check["bug"], check["at"], check)
    for seen in h.of["unordered"]:
        listed = seen["bug"] in (h.bugs.get((seen["bug"].split("/")[0], name)) for name in seen["listed"])
        yield Seen("D22", listed or seen["again"] != {"verdict": "block"}, seen["at"], seen)


def none_without_a_quorum(h):
    for fault in h.of["fault"]:
        committees = h.committees(fault["began"] - 1, fault["at"])
        if fault["harm"] in ("new", "lie") or len(committees) != 1:
            continue
        if h.f < len(set(committees[0]) & set(fault["hosts"])) <= 2 * h.f:
            for bug, calls in h.detections.items():
                if bug and calls and fault["in_force"] < min(call["sent"] for call in calls) < fault["ending"]:
                    if h.enforced[bug] and bug not in h.held:
                        first = min(h.enforced[bug])[0]
                        yield Seen("B11", first > fault["ending"], first, f"{bug} is confirmed with no quorum")


CHECKS = [certificates, one_log, nothing_is_lost, entries_are_true, none_without_a_quorum]
