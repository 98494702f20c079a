"""The records of every machine, as one history that the checker can put questions to."""

import json
from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate
from math import inf

import inputs
from blocks import CUMULATIVE, Roster, read_run
from chain import Chain
from codec import Invalid, Reader
from enforcement import Enforcement
from faults import LOST_DISKS

CATCH_UP = 5
RESTARTS = ("kill", "strand", "power")
# A member syncs each block as it installs it. This many seconds are ample, even on a busy machine.
SYNCED_WITHIN = 5
NOMINATING = ("rotate", "draw", "redraw", "replace")


def read_record(folder):
    """A line that a power cut tore is left out."""
    events = []
    for file in folder.glob("*.jsonl"):
        with open(file) as record:
            events += (json.loads(line[line.rindex('{"what"') :]) for line in record if line.endswith("}\n"))
    return sorted(events, key=lambda event: event["at"])


def is_late(call):
    """Whether the guard gave up waiting for a worker. Only a run with deadlines judges that."""
    return call["reply"].get("reason") == "busy"


def lets_pass(call):
    return call["reply"].get("verdict") in ("allow", "unchecked") and not is_late(call)


def kept_detections(events):
    """The accepted detections that were sent after their host had last started on a lost disk. `events` are in order.

    A call is noted when its answer is read, which can be after the fault that took the disk. So `sent` decides.
    """
    losing, fresh_since = set(), defaultdict(int)
    for event in events:
        if event["what"] == "harm" and event["disk"] in LOST_DISKS:
            losing.update(event["hosts"])
        elif event["what"] == "start" and event["host"] in losing:
            losing.remove(event["host"])
            fresh_since[event["host"]] = event["at"]
    calls = (event for event in events if event["what"] == "detections")

    def is_on_a_disk(call):
        return "kept" in call["reply"] and call["host"] not in losing and call["sent"] >= fresh_since[call["host"]]

    return [call for call in calls if call["code"] == 202 or is_on_a_disk(call)]


class History:
    def __init__(self, events):
        self.of = defaultdict(list)
        for event in sorted(events, key=lambda event: event["at"]):
            self.of[event["what"]].append(event)
        first = self.of["fleet"][0]
        self.roster, self.hosts, self.began = Roster(bytes.fromhex(first["roster"])), first["hosts"], first["at"]
        self.f = self.roster.f
        self.shown, self.starts = self.by_host("status"), self.by_host("start")
        # An aimed part may have hosts that joined later, and members that the audit plays itself.
        known = {*range(len(self.roster.hosts)), *self.starts}
        self.times = {host: [s["at"] for s in self.shown[host]] for host in known}
        self.highest = {host: list(accumulate((s["height"] for s in self.shown[host]), max)) for host in known}
        self.verify_blocks()
        self.read_evidence()
        self.find_harms()
        self.enforcement = Enforcement(self)

    def by_host(self, what):
        events = defaultdict(list)
        for event in self.of[what]:
            events[event["host"]].append(event)
        return events

    def when(self, at):
        return f"at {at - self.began:.2f} s"

    def verify_blocks(self):
        """Every certificate that any host gave must be sound, and all at one height be for one batch."""
        self.chain, self.unsound, self.forks, heights = Chain(self.roster), [], [], defaultdict(list)
        # For each member: (when a certificate with its seal was seen, its height, the entries before it).
        self.sealed = defaultdict(list)
        # The same for cumulative certificates alone, and for each height the blocks that a sound one has covered.
        self.sealed_cumulative, covered = defaultdict(list), defaultdict(dict)
        for event in self.of["block"]:
            heights[event["height"]].append(event)
        while (first := self.chain.height + 1) in heights or first in covered:
            sound = covered[first]
            for event in heights.pop(first, []):
                try:
                    self.chain.check(run := read_run(bytes.fromhex(event["block"])))
                    for height, block in enumerate(run, first):
                        covered[height][tuple(raw for _, raw in block.batch)] = block
                    seal = event["at"], height, len(self.chain.entries) + sum(len(each.batch) for each in run[:-1])
                    for seat, member in enumerate(self.chain.committees[-1]):
                        if block.signers >> seat & 1:
                            self.sealed[member].append(seal)
                            self.sealed_cumulative[member] += [seal] * (block.kind == CUMULATIVE)
                except Invalid as why:
                    self.unsound.append(f"block {event['height']} from host {event['host']}: {why}")
            del covered[first]
            if len(sound) > 1:
                self.forks.append(f"{len(sound)} batches are certified at height {self.chain.height + 1}")
            try:
                if sound:
                    self.chain.take(next(iter(sound.values())))
            except Invalid as why:
                self.unsound.append(f"block {self.chain.height + 1}: {why}")
        self.entries = dict(enumerate(self.chain.entries, 1))
        self.signatures = {index: entry for index, entry in self.entries.items() if entry.kind == "signature"}
        self.revoked, self.allowed = (
            {entry.fields[2]: index for index, entry in self.entries.items() if entry.kind == kind and entry.effective}
            for kind in ("revoke", "allow")
        )
        # A signature that was certified twice has the later candidate for both entries.
        self.latest = {entry.raw[1:]: index for index, entry in self.signatures.items()}

    def read_evidence(self):
        """`candidates[index]` is (input, reports), `bugs[index]` what the input really trips, and `indexes` the reverse."""
        self.candidates, self.bugs, self.indexes = defaultdict(list), defaultdict(set), defaultdict(set)
        for event in self.of["evidence"]:
            r = Reader(bytes.fromhex(event["candidate"]))
            (build, _), signature = r.spanned(lambda: (r.number(), r.take(16)))
            if index := self.latest.get(signature):
                self.candidates[index].append((data := r.sized(), r.listed(lambda: (r.number(), r.take(64)))))
                self.bugs[index] |= inputs.bugs_in(self.chain.services.names[build], data)
        # Where the evidence is lost, the first guard to name the entry says what it is for.
        for call in self.of["check"] + self.of["detections"]:
            if call["bug"] and (index := call["reply"].get("entry")) in self.signatures and not self.bugs[index]:
                self.bugs[index] = set() if index in self.candidates else {call["bug"]}
        for index, entry in self.signatures.items():
            self.bugs[index] |= self.bugs[self.latest[entry.raw[1:]]]
        for index, bugs in self.bugs.items():
            for bug in bugs:
                self.indexes[bug].add(index)

    def find_harms(self):
        """Gives each harm its `end`, and each host its spans: (harmed, healed, caught up, harm)."""
        heals, self.spans = defaultdict(list), defaultdict(list)
        for heal in self.of["heal"]:
            heals[heal["episode"]].append(heal["at"])
        for harm in self.of["harm"]:
            # An episode that a power cut interrupted ends with the restart.
            harm["end"] = max(
                heals[harm["episode"]] or [next((h["at"] for h in self.of["heal"] if h["at"] > harm["at"]), inf)]
            )
            harm["height"] = self.longest(harm["end"])
            for host in harm["hosts"]:
                started = (
                    max(s["at"] for s in self.starts[host] if s["at"] <= harm["end"]) if harm["harm"] in RESTARTS else 0
                )
                caught_up = max(harm["end"], self.reached(host, harm["height"], started))
                self.spans[host].append((harm["at"], harm["end"], caught_up, harm))

    def floor(self, host, at):
        """The most that this host had shown by then."""
        seen = bisect_right(self.times[host], at)
        return self.highest[host][seen - 1] if seen else 0

    def longest(self, at):
        return max(self.floor(host, at) for host in self.hosts)

    def handing_over(self, at):
        """Whether some host had shown nominees by then, and none their handover."""
        height = self.longest(at)
        epoch = self.entries[height + 1].epoch if height + 1 in self.entries else self.chain.epoch
        return any(e.epoch == epoch and e.kind in NOMINATING for e in self.chain.entries[:height])

    def saved(self, at):
        """The most that 2f+1 members of its committee had shown by then."""
        floors = {host: self.floor(host, at) for host in self.hosts}
        for height in sorted(set(floors.values()) & self.entries.keys(), reverse=True):
            if (
                sum(floors.get(member, 0) >= height for member in self.chain.committees[self.entries[height].epoch])
                > 2 * self.f
            ):
                return height
        return 0

    def survived(self, host, at):
        """The most that the host can owe since its last power cut, until it has shown more. Otherwise it is infinite.

        A host shows a block before its disk has it. If the cut took that block from its own disk, and from so many
        members' that no quorum had it, the block was not saved, and the host may be ready without it. A block
        that a quorum had shown well before the cut is owed whatever the disks say, since it should have been synced.
        """
        cuts = [(harm, began) for began, _, _, harm in self.spans[host] if began < at and harm["harm"] in RESTARTS]
        if not cuts or cuts[-1][0]["disk"] != "unsynced" and cuts[-1][0]["harm"] != "power":
            return inf
        harm, began = cuts[-1]
        disks = {d["host"]: d["block"] for d in self.of["disk"] if began <= d["at"] <= harm["end"]}
        for index, entry in enumerate(self.chain.entries[: self.longest(harm["end"])], 1):
            if entry.height > disks.get(host, inf):
                if (
                    sum(disks.get(member, inf) >= entry.height for member in self.chain.committees[entry.epoch])
                    <= 2 * self.f
                ):
                    return (
                        max(index - 1, self.saved(began - SYNCED_WITHIN))
                        if at < self.reached(host, index, self.enforcement.started(host, at), ready=False)
                        else inf
                    )
        return inf

    def reached(self, host, height, since=0, ready=True):
        """When the host first showed this much, in answer to a call made after `since`."""
        first = max(bisect_left(self.highest[host], height), bisect_left(self.times[host], since))
        shown = self.shown[host]
        for status in (shown[n] for n in range(first, len(shown))):
            if status["height"] >= height and status["sent"] >= since and (status["ready"] or not ready):
                return status["at"]
        return inf

    def down(self, host):
        """Each time that it was killed, and when it next answered."""
        for at, _, _, harm in self.spans[host]:
            if harm["harm"] in RESTARTS:
                # A power cut is dated a second early, and another fault may have started the host in that second.
                after = at + 1 if harm["harm"] == "power" else at
                starts = [s["at"] for s in self.starts[host] if s["at"] > after]
                yield at, self.reached(host, 0, min(starts, default=inf), ready=False)

    def harmed(self, host, start, end):
        """Whether it was down or cut off at some time in between, or still within its time to catch up."""
        return any(
            at <= end and start <= min(caught_up, healed + CATCH_UP) for at, healed, caught_up, _ in self.spans[host]
        )

    def held_up(self, start, end):
        """Whether the relay was holding the log up at some time in between, or had been until just before."""
        return any(drop["began"] <= end and start <= drop["at"] + CATCH_UP for drop in self.of["dropped"])

    def no_quorum(self, start, end):
        """Whether more than f members of a committee that sat in that time were harmed at once."""
        # A committee still sits while only harmed hosts know of its handover.
        known = max((self.floor(host, start) for host in self.hosts if not self.harmed(host, start, start)), default=0)
        following = (self.entries.get(height + 1) for height in (known, self.longest(end)))
        first, final = (entry.epoch if entry else self.chain.epoch for entry in following)
        moments = [start] + [harm["at"] for harm in self.of["harm"] if start < harm["at"] <= end]
        committees = self.chain.committees[first : final + 1]
        return any(
            sum(self.harmed(m, at, at) for m in committee) > self.f for committee in committees for at in moments
        )
