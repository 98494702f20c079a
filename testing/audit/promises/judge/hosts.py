"""The rows about hosts that go away and come back, and about the processes themselves."""

from promises.judge.facts import CATCH_UP, RESTARTS, Seen, grouped, verdict

ISOLATED_AFTER = 6  # The promise is 5 s. The last second is for packets that were on their way.
PEAK_KB_MAX = 1 << 20


def each_fault(h):
    return ((host, fault) for host, faults in list(h.faults.items()) for fault in faults if fault["harm"] != "lie")


def catching_up(h):
    for host, fault in each_fault(h):
        back, restarted, owed = fault["at"], fault["harm"] in RESTARTS, h.height(fault["at"])
        rows = ["D28"] + ["D32"] * (len(fault["hosts"]) > 0.7 * len(h.statuses)) if restarted else ["B9"]
        for status in h.statuses[host]:
            reply, sent, at = status["reply"], status["sent"], status["at"]
            if sent < back or h.harmed(host, back, at):
                continue
            if restarted and reply["ready"]:
                yield Seen("D29", reply["height"] >= h.height(fault["began"] - 0.5), at, status)
            if back + CATCH_UP < sent < back + CATCH_UP + 3 and not lost_quorum_again(h, back, at):
                shown = (
                    status,
                    f"{sent - back:.1f} s after {fault['harm']} (disk {fault['disk']}) it owes {owed} entries",
                )
                for row in ["D65"] if fault["harm"] == "new" else rows:
                    yield Seen(row, reply["ready"] and reply["height"] >= owed, at, shown, sent - back - CATCH_UP, back)


def lost_quorum_again(h, start, end):
    return any(
        len(set(committee) & set(fault["hosts"])) > h.f
        for fault in h.of["fault"]
        if start < fault["began"] < end
        for committee in h.committees(fault["began"], fault["at"])
    )


def cut_off(h):
    checks = grouped(h.of["check"], "host")
    for host, fault in each_fault(h):
        if fault["harm"] not in ("cut", "deaf"):
            continue

        # A group that has f+1 members can show its hosts that they lack nothing.
        group, committees = set(fault["hosts"]), h.committees(fault["began"], fault["at"])
        helpless = all(len(group & set(seats)) <= h.f for seats in committees)

        def isolated(call):
            return fault["in_force"] + ISOLATED_AFTER < call["sent"] and call["at"] < min(fault["ending"], h.left[host])

        for status in filter(isolated, h.statuses[host]):
            reply = status["reply"]
            if helpless:
                yield Seen(
                    "D30", not reply["ready"] and reply.get("not_ready_because") == "isolated", status["at"], status
                )
            elif reply["height"] < h.height(status["sent"] - CATCH_UP):
                for row in "D3", "D30":
                    yield Seen(row, not reply["ready"], status["at"], (status, "cut off with others, and behind"))
        for check in filter(isolated, checks[host] if helpless else []):
            if "would_block" not in check["reply"]:
                yield Seen("D30", verdict(check) in ("block", "unchecked"), check["at"], check)


def out_of_quorum(h):
    """No host is ready on a side of a cut, or among the survivors of a crash, that has under 2f+1 members."""
    for fault in (fault for fault in h.of["fault"] if fault["harm"] in ("cut", "kill", "term", "pause")):
        group, committees = set(fault["hosts"]), h.committees(fault["began"], fault["at"])
        for host, statuses in h.statuses.items():
            reached = [sum((seat in group) == (host in group) for seat in seats) for seats in committees]
            for status in statuses if reached and max(reached) <= 2 * h.f else []:
                if fault["in_force"] + ISOLATED_AFTER < status["sent"] and status["at"] < fault["ending"]:
                    yield Seen("D84", not status["reply"]["ready"], status["at"], status)


def processes(h):
    yield Seen("D25", not h.of["died"], h.calm, h.of["died"])
    for memory in h.of["memory"]:
        yield Seen("D25", memory["peak_kb"] < PEAK_KB_MAX, memory["at"], memory)
    for stop in h.of["stopped"]:
        yield Seen("D39", stop["code"] == 0, stop["at"], stop)
    for output in h.of["output"]:
        yield Seen("D78", not output["leak"], output["at"], "a log line or a metric shows an input")
        yield Seen("D81", not output["not_json"], output["at"], output["not_json"])


def complete(h):
    """The recorder did its work, so that no row holds for want of trying."""
    yield Seen("complete", not h.of["failed"], h.calm, h.of["failed"])
    yield Seen("complete", h.of["fault"], h.calm, "there was no fault")
    for lie in (fault for fault in h.of["fault"] if fault["harm"] == "lie"):
        yield Seen("complete", lie["lies"], lie["at"], f"no lie was told in {lie['name']}")


CHECKS = [catching_up, cut_off, out_of_quorum, processes, complete]
