"""Reads each host's log at the end of a run, and then every case that it says it has."""

import asyncio
import time

from codec import number


class Keepers:
    def __init__(self, fleet, links, beyond):
        self.fleet, self.plan, self.links, self.beyond = fleet, fleet.plan, links, beyond
        self.seen = set()

    async def read_log(self, host):
        entries = []
        while page := (await self.fleet.request(host, f"/v1/log?from={len(entries) + 1}"))["reply"].get("entries"):
            entries += [(e["index"], e["hash"][:16], e["kind"], self.signature(e), "reporters" in e) for e in page]
        return entries

    def signature(self, entry):
        if entry["kind"] == "signature":
            return number(self.plan.roster.services.index(entry["service"])) + bytes.fromhex(entry["bug"])

    def has_spread(self, logs, committee):
        """Whether members and custodians have copied all. Beyond f, a case that none of them has is not waited for."""
        has, lacks = set(), set()
        for host, entries in logs.items():
            for _, _, _, signature, held in entries:
                if signature and (host in committee or host in self.plan.roster.custodians(signature)):
                    (has if held else lacks).add(signature)
        return not (lacks & has if self.beyond else lacks)

    async def read_cases(self, host, entries, epoch):
        """A host that names an entry's reporters holds its case. Notes each that no host has given in just these bytes."""
        held, served = {index: signature for index, _, _, signature, held in entries if held}, []
        for index, signature in held.items():
            if not (case := await self.links[host].ask(b"\6" + signature, b"\7" + signature, tries=10)):
                break
            served.append(index)
            if case not in self.seen:
                self.seen.add(case)
                self.fleet.note("evidence", host=host, case=case[1:].hex())
        self.fleet.note("kept", host=host, epoch=epoch, height=len(entries), held=list(held), served=served)

    async def read(self, end):
        """Copying has no deadline, so it waits until `end` for it. The judge decides what was owed."""
        while True:
            sitting = self.fleet.newest()
            logs = {host: await self.read_log(host) for host in self.plan.local}
            if self.has_spread(logs, sitting["committee"]) or time.time() > end:
                break
            await asyncio.sleep(1)
        for host, entries in logs.items():
            self.fleet.note("log", host=host, entries=[entry[:3] for entry in entries])
        await asyncio.gather(*(self.read_cases(host, entries, sitting["epoch"]) for host, entries in logs.items()))
