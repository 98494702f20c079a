"""A committee member that the audit plays itself, with that member's real keys."""

import asyncio
import json
import socket
from collections import defaultdict
from contextlib import suppress
from functools import cache

import certificates
import inputs
import quorums
from blocks import read_entry, read_vote
from certificates import Certificate
from codec import H, Invalid, Reader, listed, number, report, sized
from link import Link

CANDIDATE = b"\1\6"
REPLAYED, WANT_CANDIDATES = b"\2\x09", b"\2\x0a"
BALLOT, PROOF, CONFIRM, COUNTERSIGN = b"\2\0", b"\2\3", b"\2\6", b"\2\7"


class Member:
    """`seals[confirmation]` has each member's seal on it, and `on_vote` is called with each vote that arrives."""

    def __init__(self, t, host):
        self.t, self.plan, self.host, self.seats = t, t.plan, host, list(t.chain.committees[0])
        self.key, self.on_vote = t.plan.secret("term-0", host).as_term(), None
        self.seals, self.asked, self.candidates, self.voted_for = defaultdict(dict), {}, {}, set()
        self.sending, self.receiving = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        self.receiving.bind(t.plan.behind_relay(host))
        self.receiving.setblocking(False)
        asyncio.get_running_loop().add_reader(self.receiving, self.receive)

    @cache
    def link(self, peer):
        return Link(self.host, self.plan.secret("identity", self.host), self.plan.roster.hosts[peer].link, None)

    def send(self, peers, message, recorded=True):
        """The checker takes every certificate that crosses the relay for a correct host's, so lies go around it."""
        for peer in peers:
            self.link(peer).address = self.plan.address(peer) if recorded else self.plan.behind_relay(peer)
            self.link(peer).send(self.sending, message)

    def hash(self, statement):
        return H("cordon statement", self.plan.roster.fleet, statement)

    def seal(self, statement):
        return self.key.sign(self.hash(statement)).signature

    def receive(self):
        datagram = self.receiving.recv(2048)
        if (peer := int.from_bytes(datagram[1:5], "little")) in self.seats and (
            message := self.link(peer).open(datagram)
        ):
            with suppress(Invalid):
                self.read(peer, message[:2], Reader(message[2:]))

    def read(self, peer, kind, r):
        if kind == CONFIRM:
            confirmation = certificates.read_confirmation(r)
            self.seals[confirmation][peer] = r.take(64)
        elif kind == COUNTERSIGN and (confirmation := self.asked.get(r.take(32))):
            self.seals[confirmation][peer] = r.take(64)
        elif kind == WANT_CANDIDATES:
            for _, signature in r.listed(lambda: r.spanned(lambda: (r.number(), r.take(16)))):
                if candidate := self.candidates.get(signature):
                    self.send([peer], PROOF + b"\0" + signature + b"\0" + candidate)
        elif kind == REPLAYED:
            # It vouches for whatever a correct member does.
            epoch = r.number()
            for _ in range(r.number()):
                _, signature = r.spanned(lambda: (r.number(), r.take(16)))
                _, last_ordered = r.spanned(lambda: r.byte() and r.number())
                r.take(64)
                size = number(r.number())
                self.voted_for.add(signature)
                seal = self.seal(quorums.replayed(epoch, signature, last_ordered))
                self.send([peer], REPLAYED + number(epoch) + listed([signature + last_ordered + seal + size]))
        elif kind == BALLOT:
            height = r.number()
            batches = r.listed(lambda: r.listed(lambda: r.spanned(lambda: read_entry(r))[1]))
            self.voted_for.update(entry[1:] for batch in batches for entry in batch)
            for _ in range(r.number()):
                round, phase, batch = read_vote(r, batches)
                if self.on_vote and batch:
                    self.on_vote(peer, height, round, phase, batch)

    async def true_bug(self):
        """A new bug, its signature, and an input that trips it."""
        bug, file = self.t.new_bug(), self.t.work / "input"
        file.write_bytes(data := inputs.attack(self.t.rng, bug, True))
        self.t.fleet.note("detecting", host=self.host, bug=bug)
        _, said = await self.t.cordon("service", "replay", inputs.SERVICES / "fresh", file)
        return bug, number(0) + bytes.fromhex(json.loads(said)["faults"][0]["bug"]), data

    def hold(self, signature, data, reporters=None):
        """Makes a candidate with the reports of f+1 liars, or of these hosts. Members get it by asking for it."""
        reporters = self.plan.liars[: self.plan.f + 1] if reporters is None else reporters
        fleet, statement = self.plan.roster.fleet, report(signature, data)
        seals = [number(host) + self.plan.secret("identity", host).seal(fleet, statement) for host in reporters]
        self.candidates[signature] = signature + sized(data) + listed(seals)
        return self.candidates[signature]

    def confirm(self, peers, confirmation):
        """Asks these members to seal it."""
        statement = b"\7" + (encoded := certificates.confirmation(Certificate(*confirmation, 0, ())))
        self.asked[self.hash(statement)], self.seals[confirmation][self.host] = confirmation, self.seal(statement)
        self.send(peers, CONFIRM + encoded + self.seal(statement) + listed([]))

    def certificate(self, confirmation):
        """The message that holds its certificate, if a quorum has sealed it."""
        seals = self.seals[confirmation] | {
            self.host: self.seal(certificates.statement(Certificate(*confirmation, 0, ())))
        }
        seats = sorted(map(self.seats.index, seals))[: 2 * self.plan.f + 1]
        if len(seats) > 2 * self.plan.f:
            quorum = sum(1 << seat for seat in seats), [seals[self.seats[seat]] for seat in seats]
            return certificates.MESSAGE + certificates.encoded(Certificate(*confirmation, *quorum))

    def vote(self, peers, height, round, phase, batch, head, cumulative=None):
        seal = self.seal(b"\0" + number(0) + number(height) + number(round) + number(phase) + b"\1" + head)
        vote = number(round) + number(phase) + b"\1\0" + seal + (b"\1" + cumulative if cumulative else b"\0")
        rest = number(0) + listed([])
        self.send(peers, BALLOT + number(height) + listed([listed(batch)]) + listed([vote + listed([])]) + rest)
