"""What the record of a fleet under load says about its faults, its committees and its log."""

from bisect import bisect_left
from collections import defaultdict, namedtuple
from itertools import accumulate
from math import inf

CATCH_UP = 5
RESTARTS = "kill", "term", "new"
# One observation about a row. `shown` is the event or the words that say what was seen. A miss of a deadline gives
# by how many seconds it was `late`, and the time `since` which the machine's stalls could have caused that.
Seen = namedtuple("Seen", "row held at shown late since", defaults=[inf, None])


def grouped(events, key):
    groups = defaultdict(list)
    for event in events:
        groups[event[key]].append(event)
    return groups


def verdict(call):
    return call["reply"].get("verdict")


def may_pass(call: dict[str, dict[str, object]]) -> bool:
    """Whether a client that fails open lets the request through."""
    return call["reply"].get("verdict") in ("allow", "unchecked")


class Facts:
    def __init__(self, events):
        self.of = grouped(events, "what")
        self.f, self.began, self.calm = self.of["fleet"][0]["f"], self.of["fleet"][0]["at"], self.of["calm"][0]["at"]
        named = (pair for event in self.of["old_names"] + self.of["end"] for pair in event["names"].items())
        self.bugs = {(bug.split("/")[0], name): bug for bug, name in named}
        self.names = self.of["end"][0]["names"]
        self.commands = grouped((command for command in self.of["command"] if "kind" in command), "kind")
        self.left = defaultdict(lambda: inf, {command["host"]: command["sent"] for command in self.commands["leave"]})
        self.is_timed = self.of["fleet"][0].get("timed", True)
        # The bugs that a guard or a server may have reported, even if its host then began to lie.
        self.held = {check["bug"] for check in self.of["check"] if check["report"]}
        self.held |= {call.get("fault") for call in self.of["asked"]}
        carriers = self.of["detections"] + self.of["asked"] + [check for check in self.of["check"] if check["report"]]
        carriers.sort(key=lambda call: -call["sent"])
        self.first_sent = {call.get("fault") or call.get("bug"): call["sent"] for call in carriers}
        self.forget_liars()
        self.statuses = grouped((status for status in self.of["status"] if status["code"] == 200), "host")
        self.checks, self.detections = grouped(self.of["check"], "bug"), grouped(self.of["detections"], "bug")
        self.revokes, self.allows = grouped(self.commands["revoke"], "bug"), grouped(self.commands["allow"], "bug")
        self.read_statuses()
        self.read_faults()
        self.read_logs()

    def forget_liars(self):
        """What a host says while it lies shows nothing."""
        for lie in (fault for fault in self.of["fault"] if fault["harm"] == "lie"):
            for what in "check", "status", "log", "confirmed":
                self.of[what] = [
                    call
                    for call in self.of[what]
                    if not (call["host"] in lie["hosts"] and lie["began"] < call["at"] and call["sent"] < lie["at"])
                ]

    def read_statuses(self):
        """`seats[epoch]` is a committee, and `seated[epoch]` when it was first seen."""
        self.seats, self.seated = {}, {}
        shown = [status for status in self.of["status"] if status["code"] == 200]
        for status in shown:
            self.seats.setdefault(status["reply"]["epoch"], status["reply"]["committee"])
            self.seated.setdefault(status["reply"]["epoch"], status["sent"])
        self.unseated = {n: min((at for m, at in self.seated.items() if m > n), default=inf) for n in self.seated}
        self.times = [status["at"] for status in shown]
        self.highest = list(accumulate((status["reply"]["height"] for status in shown), max))

    def read_faults(self):
        """A host is `ready` again when it says so, and counts as `well` from then, or after 5 s if that is sooner."""
        self.faults = defaultdict(list)
        for fault in sorted(self.of["fault"], key=lambda fault: fault["began"]):
            for host in fault["hosts"]:
                back = (s["at"] for s in self.statuses[host] if s["sent"] > fault["at"] and s["reply"]["ready"])
                ready = next(back, inf)
                self.faults[host].append(fault | {"ready": ready, "well": min(ready, fault["at"] + CATCH_UP)})

    def read_logs(self):
        """`enforced[bug]` and `logged[bug]` have (time, host) pairs, by the hosts' own word."""
        self.log, self.enforced, self.logged = {}, defaultdict(set), defaultdict(set)
        for page in self.of["log"]:
            for entry in page["reply"].get("entries", []):
                self.log.setdefault(entry["index"], entry)
                if entry["kind"] == "signature":
                    self.enforced[self.bug(entry)].add((entry["enforced_at_us"] / 1e6, page["host"]))
                    self.logged[self.bug(entry)].add((entry["logged_at_us"] / 1e6, page["host"]))
        for listing in self.of["confirmed"]:
            for signature in listing["reply"].get("signatures", []):
                if signature["enforced_at_us"]:
                    self.enforced[self.bug(signature)].add((signature["enforced_at_us"] / 1e6, listing["host"]))
        self.signatures = [entry for entry in self.log.values() if entry["kind"] == "signature"]
        self.in_log = set(map(self.bug, self.signatures))

    def bug(self, signature):
        """The true bug that an entry or a confirmation names, or None."""
        return self.bugs.get((signature.get("service"), signature.get("bug", "")[:12]))

    def released(self, bug):
        """When a host first had the bug's exploit. A liar has its own from the start."""
        return self.first_sent.get(bug, -inf)

    def height(self, at):
        """The longest log that any host had shown by then."""
        seen = bisect_left(self.times, at)
        return self.highest[seen - 1] if seen else 0

    def harmed(self, host, start, end, until="at"):
        """Whether it had a fault, lied or was told to leave at some time in between."""
        return end > self.left[host] or any(
            fault["began"] < end and start < fault[until] for fault in self.faults[host]
        )

    def last_fault(self, host, at):
        return next((fault for fault in reversed(self.faults[host]) if fault["began"] < at), None)

    def committees(self, start, end):
        return [self.seats[n] for n in self.seats if self.seated[n] - 0.5 < end and start < self.unseated[n]]

    def quorum(self, start, end, spare=1):
        """Whether no committee of that time had more than `spare` times f faulty members."""

        def faulty(host):
            return any(fault["began"] < end and start < fault["well"] for fault in self.faults[host])

        return all(sum(map(faulty, committee)) <= spare * self.f for committee in self.committees(start, end))

    def during(self, start, end):
        return [
            fault
            for fault in self.of["fault"]
            if fault["began"] < end and start < fault["at"] and fault["harm"] != "new"
        ]

    def stalled(self, of, start, end):
        return [
            stall["seconds"]
            for stall in self.of["stall"]
            if stall["of"] == of and stall["began"] < end and start < stall["at"]
        ]
