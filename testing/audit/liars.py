"""Enrolled hosts that lie. They hold real keys, and f+1 of them endorse each false candidate."""

import asyncio
import random
import socket

import certificates
import inputs
from blocks import COVERED, CUMULATIVE, ORDINARY
from certificates import Certificate, read_certificate
from chain import Chain
from codec import H, Reader, cumulative_precommit, listed, number, report, sized, vote
from link import Link

LIES_A_SECOND = 300
PUSHED_BYTES_MAX = 45_024
PESTERS_A_SECOND = 2  # For each host.


class Liars:
    def __init__(self, fleet, load, network, traitor):
        self.network, self.traitor = network, traitor
        self.fleet, self.plan, self.load, self.rng = fleet, fleet.plan, load, random.Random()
        self.secrets = {liar: self.plan.secret("identity", liar) for liar in self.plan.liars}
        self.links, self.udp = {}, socket.socket(type=socket.SOCK_DGRAM)
        self.first, self.recorded = list(Chain(self.plan.roster).committees[0]), []
        self.udp.bind((self.plan.machines[self.plan.place], 0))

    def send(self, host, message):
        pair = self.rng.choice(self.plan.liars), host
        if pair not in self.links:
            self.links[pair] = Link(
                pair[0], self.secrets[pair[0]], self.plan.roster.hosts[host].link, self.plan.address(host)
            )
        self.links[pair].send(self.udp, message)

    def claim(self):
        """A made-up signature, with a harmless input, a costly one, or a true exploit of another bug."""
        bug = self.load.bug(max(0, self.load.tick() - 20))
        exploit = b"" if bug in inputs.FIXTURES else inputs.attack(self.rng, bug, True)
        data = self.rng.choices([inputs.harmless(self.rng), exploit, inputs.COSTLY], [10, 10, 1])[0]
        return number(0) + self.rng.randbytes(16), data

    def candidate(self):
        signature, data = self.claim()
        endorsers = self.plan.liars[: self.plan.f + 1]
        seals = [number(n) + self.secrets[n].seal(self.plan.roster.fleet, report(signature, data)) for n in endorsers]
        return b"\1\6" + signature + sized(data) + listed(seals)

    def forged_block(self, status):
        """The right next block in every way, but sealed by a liar in each member's place."""
        entry, height, quorum = b"\0" + self.claim()[0], status["certificates"] + 1, 2 * self.plan.f + 1
        head = H("block", bytes.fromhex(status["head"]), number(status["height"] + 1), entry)
        kind, statement = self.rng.choice([(ORDINARY, vote), (CUMULATIVE, cumulative_precommit), (COVERED, None)])
        block = number(kind) + listed([entry]) + number(0)
        if statement:
            seal = self.secrets[self.plan.liars[0]].seal(
                self.plan.roster.fleet, statement(status["epoch"], height, 0, head)
            )
            block += number(2**quorum - 1) + listed([seal] * quorum)
        else:
            block += number(0) + listed([])
        return b"\0\0" + number(height) + listed([block]) + b"\0"

    def forged_certificate(self):
        """The newest true one, with the next number and a signature added."""
        true = read_certificate(Reader(self.recorded[-1]))
        return true._replace(number=true.number + 1, signatures=sorted([*true.signatures[:1000], self.claim()[0]]))

    def retired_certificate(self):
        """One that the first committee has sealed, with keys that it kept."""
        quorum = 2 * self.plan.f + 1
        forged = Certificate(0, self.rng.randrange(1, 1 << 20), 0, [self.claim()[0]], 2**quorum - 1, [])
        message = H("cordon statement", self.plan.roster.fleet, certificates.statement(forged))
        keys = [self.plan.secret("term-0", member).as_term() for member in self.first[:quorum]]
        return forged._replace(seals=[key.sign(message).signature for key in keys])

    def push(self, host, c):
        """Sends an ordinary host a certificate in a member's name, as a traitor would, since hosts listen to members."""
        member, plan = self.fleet.newest()["committee"][0], self.plan
        link = Link(member, plan.secret("identity", member), plan.roster.hosts[host].link, plan.behind_relay(host))
        if len(message := certificates.MESSAGE + certificates.encoded(c)) <= PUSHED_BYTES_MAX:
            link.send(self.udp, message)

    def mislead(self, host, status):
        self.send(host, certificates.MESSAGE + certificates.encoded(self.forged_certificate()))
        # This status must be of the running process: one that starts on an empty disk trusts the first committee.
        outsider = host not in status["committee"] and status["process"] is self.fleet.processes.get(host)
        if self.traitor and outsider and not self.network.side[host] and not self.network.victim[host]:
            self.push(host, read_certificate(Reader(self.rng.choice(self.recorded[:-10] or self.recorded))))
            if status["epoch"]:
                self.push(host, self.retired_certificate())

    def pester(self, host, status):
        """What cannot be proved false: an old page that promises more, and a start that needs a freshness certificate."""
        block = number(ORDINARY) + listed([bytes(18)]) + number(0) + number(0) + listed([])
        self.send(host, b"\0\0" + number(status["certificates"]) + listed([block]) + b"\1")
        if host in status["committee"]:
            self.send(host, b"\x0e\0" + number(self.rng.getrandbits(64)))

    def lie(self, host, status):
        signature, data = self.claim()
        members, kind = set(status["committee"]) & set(self.plan.local), self.rng.randrange(4)
        if kind == 0 and members:
            candidate = self.candidate()
            for member in members:
                self.send(member, candidate)
            return len(members)
        if kind == 1:
            self.send(host, self.forged_block(status))
        elif kind == 2:
            sequence = number(status["epoch"]) + number(self.rng.choice([0, 1 << 20]))
            self.send(host, b"\0\1" + number(status["certificates"] + self.rng.randrange(1, 1000)) + sequence)
        else:
            self.send(host, self.rng.choice([b"\1\3", b"\1\4"]) + signature + sized(data))
        return 1

    async def run(self):
        while True:
            sent, self.recorded = 0, self.network.certificates()
            for _ in range(10):
                await asyncio.sleep(0.1)
                told = 0
                while self.fleet.status and told < LIES_A_SECOND / 10:
                    told += self.lie(*self.rng.choice(list(self.fleet.status.items())))
                sent += told
                for host, status in list(self.fleet.status.items()):
                    if self.recorded and self.rng.random() < PESTERS_A_SECOND / 10:
                        self.mislead(host, status)
                    if self.rng.random() < PESTERS_A_SECOND / 10:
                        self.pester(host, status)
            self.fleet.note("lies", count=sent)
