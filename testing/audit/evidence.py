"""Reads each host's log at the end of a run, and then every candidate that it has."""

import asyncio
import time
from collections import defaultdict, namedtuple

from blocks import read_block
from chain import Chain
from codec import Reader
from link import Link

# Looks, a second or more apart, that find no new copy. It is less than a term, or in a small fleet each
# host would get every candidate as a member in the end, and a replica that never copies would pass.
FRUITLESS = 20
# `first` is the first index that the host has not pruned, and `held` the indexes whose candidates it has.
Log = namedtuple("Log", "first entries held")


async def read_log(fleet, host):
    """A host holds the candidate of each entry whose reporters it names."""
    log = Log(1, [], set())
    while True:
        reply = (await fleet.request(host, f"/v1/log?from={log.first + len(log.entries)}"))["reply"]
        if reply.get("status") == "pruned" and reply["first"] > log.first + len(log.entries):
            log = Log(reply["first"], [], set())
        elif page := reply.get("entries"):
            log.entries.extend([entry["index"], entry["hash"][:16], entry["kind"]] for entry in page)
            log.held.update(entry["index"] for entry in page if entry.get("reporters"))
        else:
            return log


def length(log):
    return log.first - 1 + len(log.entries)


class EvidenceReader:
    def __init__(self, fleet, links, beyond):
        self.fleet, self.links, self.beyond = fleet, links, beyond
        self.chain, self.seen, self.pruned_held = Chain(fleet.plan.roster), set(), defaultdict(set)

    async def follow(self, host):
        async for _, raw in self.links[host].pull(self.chain.height + 1):
            self.chain.take(read_block(Reader(raw)))

    def signatures(self):
        """The latest entry of each signature, with its index."""
        return {e.raw: (index, e) for index, e in enumerate(self.chain.entries, 1) if e.kind == "signature"}.values()

    def has_spread(self, logs):
        """Whether all have copied what they should. Beyond f, a candidate that none of them has is not waited for."""
        for index, entry in self.signatures():
            has = [index in logs[host].held for host in self.chain.holders(entry, self.chain.epoch) & logs.keys()]
            if not all(has) and (any(has) or not self.beyond):
                return False
        archivists = self.chain.committees[0].keys() & logs.keys()
        whole = all(logs[host].first == 1 for host in archivists)
        return whole and all(length(log) <= len(self.chain.entries) for log in logs.values())

    def candidate(self, host, entry, tries):
        return self.links[host].ask(b"\6" + entry.raw[1:], b"\7" + entry.raw[1:], tries)

    async def find_pruned(self, host, log):
        """The API does not list a pruned entry, so this asks for each such candidate that the host must keep."""
        found = self.pruned_held[host]
        for index, entry in self.signatures():
            if index < log.first and index not in found and host in self.chain.holders(entry, self.chain.epoch):
                if not await self.candidate(host, entry, tries=2):
                    break
                found.add(index)
        log.held.update(found)

    async def read_candidates(self, host, log):
        """Notes each candidate that no host has given in just these bytes."""
        served = []
        for index, entry in enumerate(self.chain.entries, 1):
            if index in log.held:
                if not (candidate := await self.candidate(host, entry, tries=10)):
                    break
                served.append(index)
                if candidate not in self.seen:
                    self.seen.add(candidate)
                    self.fleet.note("evidence", host=host, candidate=candidate[1:].hex())
        kept = {"epoch": self.chain.epoch, "height": length(log), "held": sorted(log.held), "served": served}
        self.fleet.note("kept", host=host, **kept)

    async def read(self, end):
        """Copying has no deadline, so it waits while that goes on, until `end`. The checker decides what was owed."""
        copies = []
        while True:
            logs = {host: await read_log(self.fleet, host) for host in self.links}
            await self.follow(max(logs, key=lambda host: len(logs[host].entries)))
            await self.follow(max(logs, key=lambda host: length(logs[host])))
            await asyncio.gather(*(self.find_pruned(host, log) for host, log in logs.items()))
            copies.append(sum(len(log.held) for log in logs.values()))
            if self.has_spread(logs) or copies.count(copies[-1]) > FRUITLESS or time.time() > end:
                break
            await asyncio.sleep(1)
        for host, log in logs.items():
            self.fleet.note("log", host=host, first=log.first, entries=log.entries)
        await asyncio.gather(*(self.read_candidates(host, log) for host, log in logs.items()))
        return logs

    async def ask_as_liars(self, logs):
        # The liars' addresses are on the last machine.
        if self.fleet.plan.size - 1 in logs:
            await asyncio.gather(*(self.ask_as_liar(liar, logs) for liar in self.fleet.plan.liars))

    async def ask_as_liar(self, liar, logs):
        """Asks each host for candidates that this liar has no right to, and then for one of which it is a replica."""
        plan = self.fleet.plan
        for host, log in logs.items():
            if host % len(plan.liars) == liar - plan.size:
                entries = [entry for index, entry in enumerate(self.chain.entries, 1) if index in log.held]
                signatures = [entry.raw[1:] for entry in entries]
                own = [entry.raw[1:] for entry in entries if liar in self.chain.replicas(entry)]
                others = [s for s in signatures if s not in own]
                link = Link(liar, plan.secret("identity", liar), plan.roster.hosts[host].link, plan.behind_relay(host))
                for signature in others[:1] + others[-1:] + own[-1:]:
                    tries = 10 if signature in own else 2
                    candidate = await link.ask(b"\6" + signature, b"\7" + signature, tries, at=plan.address(liar))
                    self.fleet.note("evidence_request", host=host, replica=signature in own, answered=bool(candidate))
