"""The part of a history that concerns signatures which were confirmed ahead of the log."""

from bisect import bisect_right
from collections import defaultdict, namedtuple
from math import inf

import certificates
import quorums
from codec import Invalid, Reader

from services import build_of, name_of

# `entries` is the length of the signers' log.
Seen = namedtuple("Seen", "at epoch number entries signers")


class Enforcement:
    def __init__(self, h):
        self.h, self.services = h, h.chain.services
        self.indexes, self.bugs, self.signatures = defaultdict(list), defaultdict(set), defaultdict(set)
        for index, entry in h.signatures.items():
            self.indexes[entry.raw[1:]].append(index)
            self.bugs[self.across_builds(entry.raw[1:])] |= h.bugs[index]
        self.verify_certificates()
        self.verify_vouchers()
        # For each host and signature, the events in which the host began to list it.
        self.listings, self.listed = defaultdict(list), {}
        # When each host first listed it on a certificate.
        self.certified = {}
        for event in h.of["confirmed"]:
            for signature in map(bytes.fromhex, event.get("certified", event["added"])):
                self.certified.setdefault((event["host"], signature), event["at"])
            for signature in map(bytes.fromhex, event["added"]):
                self.listings[event["host"], signature].append(event)
                self.listed.setdefault(signature, event["at"])
        for signature in {*self.indexes, *self.seen, *self.listed}:
            for bug in self.bugs[self.across_builds(signature)]:
                self.signatures[bug].add(signature)

    def verify_certificates(self):
        """`seen[signature]` has each sound certificate that names it, from when the relay first carried that."""
        h, self.seen, self.unsound, self.count = self.h, defaultdict(list), [], 0
        lengths, known = {entry.height: index for index, entry in h.entries.items()}, {}
        for event in h.of["certificate"]:
            try:
                c = certificates.read_certificate(r := Reader(bytes.fromhex(event["certificate"])))
                if r.at != len(r.data):
                    raise Invalid("bytes are left over")
                certificates.verify(c, h.chain)
            except Invalid as why:
                self.unsound.append(f"host {event['host']} sent a certificate {h.when(event['at'])}: {why}")
                continue
            self.count += 1
            if c[:4] not in known:
                known[c[:4]] = Seen(event["at"], c.epoch, c.number, lengths.get(c.height, 0), {})
                for signature in c.signatures:
                    self.seen[signature].append(known[c[:4]])
            for member in certificates.signers(c, h.chain.committees[c.epoch]):
                known[c[:4]].signers.setdefault(member, event["at"])
        self.lists = [(seen, frozenset(key[3])) for key, seen in known.items()]

    def verify_vouchers(self):
        """`vouchers[signature]` has each sound voucher for it that went to the fleet, from when the relay first carried that."""
        h, self.vouchers = self.h, defaultdict(list)
        lengths = {entry.height: index for index, entry in h.entries.items()}
        for event in h.of["voucher"]:
            try:
                v = quorums.read_voucher(r := Reader(bytes.fromhex(event["voucher"])))
                if r.at != len(r.data) or v.epoch > h.chain.epoch:
                    raise Invalid("bytes are left over, or it names a committee that never sat")
                quorums.verify_voucher(v, h.roster.fleet, h.chain.committees[v.epoch], 2 * h.f + 1)
            except Invalid as why:
                self.unsound.append(f"host {event['host']} sent a voucher {h.when(event['at'])}: {why}")
                continue
            height = Reader(v.last_ordered[1:]).number() if v.last_ordered[0] else 0
            self.vouchers[v.signature].append(Seen(event["at"], v.epoch, 0, lengths.get(height, 0), {}))

    def across_builds(self, signature):
        """The audit's upgrades move no bug, so a bug keeps its name from one build to the next."""
        names, build = self.services.names, build_of(signature)
        return names[build] if build < len(names) else None, name_of(signature)

    def ordered(self, signature, after=0):
        """The index of its first entry beyond this one."""
        return next((index for index in self.indexes.get(signature, []) if index > after), inf)

    def overtaken(self, signature):
        """Whether its build was retired before the log had it."""
        return self.services.retired.get(build_of(signature), inf) < self.ordered(signature)

    def was_activated(self, signature, height):
        """Whether a log of this height has enrolled its build. The audit's upgrades fix nothing, so it stays owed."""
        return self.services.activated.get(build_of(signature), inf) <= height

    def started(self, host, at):
        return max((start["at"] for start in self.h.starts[host] if start["at"] <= at), default=0)

    def height(self, host, at):
        """The log that the host had last shown by then, in the same run."""
        seen = bisect_right(self.h.times[host], at)
        status = self.h.shown[host][seen - 1] if seen else None
        return status["height"] if status and status["sent"] >= self.started(host, at) else 0

    def shown(self, host, signature, since=0):
        """When the host first listed it as confirmed, or showed a log that has it, in answer to a call made after `since`."""
        listed = next((e["at"] for e in self.listings.get((host, signature), []) if e["sent"] >= since), inf)
        return min(listed, self.h.reached(host, self.ordered(signature), since, ready=False))
