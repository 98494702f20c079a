"""The log, verified by the rules of docs/protocol.md."""

from collections import namedtuple
from copy import copy

import vrf
import quorums
from blocks import COMMAND, COMMANDS, COVERED, CUMULATIVE, KINDS, ORDINARY, SIGNATURE, Block, rank_by_bug
from codec import H, Invalid, cumulative_precommit, listed, number, sealed_by, vote
from registry import Registry
from seats import Seats
from services import Services

RUN_BYTES = 64_000
SERVICE_COMMANDS = "enrol reenrol activate successors retire revoke allow add_build retire_builds bar".split()
Entry = namedtuple("Entry", "kind fields raw hash epoch height effective")


class Chain:
    """A verified log. `entries[0]` has index 1, and `committees[e]` sat in epoch e."""

    def __init__(self, roster):
        self.roster, self.services, self.registry = roster, Services(roster.services), Registry(roster)
        self.entries, self.height, self.serial, self.seats = [], 0, 0, Seats(roster, self.registry)
        self.commanded = roster.fleet
        # For each draw: the index and kind of the entry that made it, and the hosts that it named.
        self.drawn = [(0, None, self.seats.last_drawn)]

    @property
    def committees(self):
        return self.seats.committees

    @property
    def epoch(self):
        return len(self.committees) - 1

    def holders(self, entry, epoch):
        """Who must have a signature's candidate while the committee of `epoch` sits."""
        return {*self.committees[epoch], *self.committees[entry.epoch], *self.roster.replicas(entry.raw[1:])}

    def replicas(self, entry):
        """The drawn replicas of a signature and its spare ones, if no founder has left."""
        drawn, hosts = self.roster.replicas(entry.raw[1:]), self.registry.hosts.keys()
        outside = hosts - self.committees[entry.epoch].keys() if len(hosts) <= 16 * self.roster.seats else set()
        spares = sorted(outside - drawn, key=lambda host: rank_by_bug(entry.raw[1:], host))
        return drawn.union(spares[: max(0, 2 - len(outside & drawn))])

    def hashes(self, *blocks):
        head = self.entries[-1].hash if self.entries else self.roster.fleet
        entries = [(place, raw) for block in blocks for place, (_, raw) in enumerate(block.batch)]
        for index, (place, raw) in enumerate(entries, len(self.entries) + 1):
            head = H("entry" if place else "block", head, number(index), raw)
            yield head

    def head(self, block):
        """What members vote for: the log's last hash, and for a handover the next committee too."""
        last = list(self.hashes(block))[-1]
        if not self.seats.nominees:
            return last
        after = copy(self)
        vars(after).update((name, copy(value)) for name, value in vars(self).items() if name != "roster")
        after.seats.registry = after.registry
        after.take(block)
        if after.epoch == self.epoch:
            return last
        members = listed([number(host) + key for host, key in after.committees[-1].items()])
        return H("cordon handover", last, H("cordon committee", number(after.epoch), members))

    def check(self, run):
        """Raises unless these could be the next blocks: one with a certificate, and any before it that it covers."""
        *covered, block = run
        for fields in ([fields for fields, _ in each.batch] for each in run):
            ranked = [(entry[0] == COMMAND, entry) for entry in fields]
            if not 1 <= len(fields) <= 256 or any(a >= b or a[0] for a, b in zip(ranked, ranked[1:])):
                raise Invalid("its batch is empty, too long or out of order")
            if sum(KINDS[entry[0]] == "join" for entry in fields if entry[0] != COMMAND) > 64:
                raise Invalid("its batch has over 64 joins")
        keys = [key for seat, key in enumerate(self.committees[-1].values()) if block.signers >> seat & 1]
        if not len(keys) == len(block.seals) == block.signers.bit_count() == 2 * self.roster.f + 1:
            raise Invalid("it has not exactly 2f+1 signers")
        if block.kind == CUMULATIVE:
            whole = block._replace(batch=[entry for each in run for entry in each.batch])
            if any(fields[0] != SIGNATURE for fields, _ in whole.batch):
                raise Invalid("a run holds an entry that is not a signature")
            if 20 * len(whole.batch) + 64 * len(block.seals) > RUN_BYTES:
                raise Invalid("a run is too long")
            if any(each != Block(COVERED, each.batch, 0, 0, []) for each in covered):
                raise Invalid("a covered block has a round or a seal")
            head = list(self.hashes(*run))[-1]
            statement = cumulative_precommit(self.epoch, self.height + len(run), block.round, head)
        elif covered or block.kind != ORDINARY:
            raise Invalid("no cumulative certificate covers it")
        else:
            statement = vote(self.epoch, self.height + 1, block.round, self.head(block))
        fleet = self.roster.fleet
        sealed = quorums.statements(fleet, self.committees, block.signers, block.abstentions, statement)
        if not all(sealed_by(key, seal, fleet, each) for key, seal, each in zip(keys, block.seals, sealed)):
            raise Invalid("a seal is not its member's")

    def take(self, block):
        for (fields, raw), head in zip(block.batch, list(self.hashes(block))):
            kind = COMMANDS[fields[2]][0] if fields[0] == COMMAND else KINDS[fields[0]]
            draws, index = self.seats.draws, len(self.entries) + 1
            if fields[0] == COMMAND:
                effective = self.command(index, kind, *fields[1:])
                self.commanded = head if effective else self.commanded
            else:
                effective = self.apply(index, kind, fields[1:], raw)
            if self.seats.draws > draws:
                self.drawn.append((index, kind, self.seats.last_drawn))
            self.entries.append(Entry(kind, fields[1:], raw, head, self.epoch, self.height + 1, bool(effective)))
        if self.entries[-1].kind == "allow":
            for index in self.services.signatures.keys() & range(len(self.entries) - len(block.batch) + 1, len(self.entries)):
                self.services.apply(index, "signature", self.services.signatures[index])
        self.height += 1
        self.seats.hand_over()

    def apply(self, index, kind, fields, raw):
        """Applies an entry that is not a command. Returns False for a signature, a join or an expiry that does nothing."""
        seats, fleet = self.seats, self.roster.fleet
        if kind == "signature":
            return self.services.apply(index, kind, raw[1:])
        if kind == "join":
            applicant, encoded, *seals = fields
            keys = applicant.token, applicant.identity
            if not all(sealed_by(key, seal, fleet, b"\x08" + encoded) for key, seal in zip(keys, seals)):
                raise Invalid("a join lacks the seal of its token or of its host")
            return self.registry.join(index, applicant)
        if kind == "expire":
            return fields[0] == self.epoch and self.registry.withdraw(fields[1])
        if kind == "accept":
            host, epoch, key, seal = fields
            if not sealed_by(self.registry.hosts[host].identity, seal, fleet, b"\3" + number(epoch) + key):
                raise Invalid(f"host {host} did not seal its acceptance")
            if epoch == self.epoch + 1 and seats.nominees.get(host, True) is None:
                seats.nominees[host] = key
        elif kind == "replace" and fields[:2] == (self.epoch, seats.draws):
            seats.replace(fields[2])
        elif kind == "draw" and fields == (self.epoch, seats.draws):
            seats.draw()
        elif kind == "redraw" and fields[:2] == (self.epoch, seats.draws):
            seats.redraw(fields[2])
        return True

    def basis(self, kind, argument):
        """The hash of the state for which a command must have been made."""
        hosts, subject = self.registry.hosts, b"\0"
        if kind in ("revoke", "allow") and 0 < argument <= len(self.entries):
            subject = b"\1" + self.services.signatures.get(argument, self.entries[argument - 1].raw[1:])
        elif kind == "update" and (host := hosts.get(argument[0])):
            address = bytes(10) + b"\xff\xff" + host.address[0] + host.address[1].to_bytes(2, "big")
            subject = b"\2" + b"".join(host[:3]) + address + bytes(host[4:])
        elif kind in ("leave", "expel") and argument in hosts:
            subject = b"\3" + hosts[argument].identity
        elif kind == "operator" and (keys := self.registry.operators.get(argument[0])):
            subject = b"\4" + (b"\1" + keys[0] if keys[0] else b"\0") + keys[1]
        return H("cordon command basis", self.commanded, subject)

    def next_command(self, kind, argument, encoded, signers):
        """The entry of the next command, which needs no randomness and never expires. A signer is (number, keys)."""
        start, expires = number(self.serial + 1) + self.basis(kind, argument), number(2**32) + number(0) + listed([])
        command = number([name for name, _ in COMMANDS].index(kind)) + encoded
        statement = b"\4" + start + expires + command
        approvals = [bytes([n]) + expires + b"\0" + keys.seal(self.roster.fleet, statement) for n, keys in signers]
        return number(COMMAND) + start + command + listed(approvals)

    def command(self, index, kind, serial, _, argument, basis, seals, proofs):
        """Returns whether the command takes effect."""
        keys = self.registry.signing_keys()
        good = {n for n, statement, seal in seals if n in keys and sealed_by(keys[n], seal, self.roster.fleet, statement)}
        if len(good) < self.registry.needed or serial != self.serial + 1:
            raise Invalid("a command is unsealed or stale")
        fleet, approvers = self.roster.fleet, listed([bytes([n]) for n, _, _ in seals])
        parts = [vrf.output(keys[n], H("cordon random input", fleet, data, approvers), proof) for n, data, proof in proofs]
        if len(parts) != len(seals) * (kind == "rotate" or kind == "token" and argument[-1]):
            raise Invalid("a command lacks an approver's randomness, or has some that it does not need")
        randomness = H("cordon randomness", listed(parts))
        if basis != self.basis(kind, argument):
            effective = False
        elif kind in SERVICE_COMMANDS:
            effective = self.services.apply(index, kind, argument)
        elif kind == "observe":
            effective = argument[0] in self.services.enrolled
        elif kind == "rotate":
            effective = self.seats.rotate(randomness)
        elif kind == "update":
            effective = self.registry.update(index, argument)
        elif kind == "token":
            effective = self.registry.token(argument, randomness)
        else:
            effective = getattr(self.seats if kind in ("leave", "expel") else self.registry, kind)(argument)
        if effective:
            self.serial = serial
        return effective
