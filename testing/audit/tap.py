"""Reads the hosts' datagrams inside the relay. It records certificates and vouchers, and drops the messages that a rule names."""

import json
import struct
import time
from enum import IntEnum
from functools import cache

import certificates
from blocks import ACCEPT, ADD_BUILD, COMMAND, RETIRE_BUILDS, read_entry, read_vote
from codec import Invalid, Reader
from link import OPERATOR, SHARD_MAX, Link, shard_count
from quorums import VOUCHER_MESSAGE

BALLOT, POLKA, SUBMIT = b"\2\0", b"\2\1", b"\5"
LARGE_BATCH = 65
FRAGMENTED_MESSAGES = 4096


class Drop(IntEnum):
    """Dropping the precommits for a block leaves every member locked on it, and the block uncertified."""

    NOTHING = 0
    VOTES = 1  # And certificates and vouchers, to the network's victims.
    LARGE_PREVOTES = 2
    LARGE_PRECOMMITS = 3
    HANDOVER_PRECOMMITS = 4
    BUILD_PRECOMMITS = 5
    BUILD_COMMANDS = 6
    ACCEPTANCES = 7  # From the network's victims.
    CERTIFICATES = 8  # From correct hosts to the network's victims.


class Tap:
    def __init__(self, network, file):
        self.network, self.plan, self.file = network, network.plan, open(file, "a", buffering=1)
        self.fragments, self.seen, self.accepted = {}, set(), set()

    @cache
    def link(self, host, peer):
        plan = self.plan
        secret = plan.secret("identity", peer) if peer < plan.liars.stop else plan.secret("operator", OPERATOR - peer)
        return Link(peer, secret, plan.roster.hosts[host].link, None)

    def passes(self, sender, host, datagram):
        rule = self.network.rule.value
        # Each shard of a fragmented certificate is over half the greatest size.
        too_short_for_a_certificate = len(datagram) < min(64 * (self.plan.f + 1), SHARD_MAX // 2)
        if sender in self.plan.liars or not rule and too_short_for_a_certificate:
            return True
        frame = self.link(host, sender).decrypt(datagram)
        if not frame or frame[0] != 1:
            return not frame or frame[0] != 0 or self.reads(rule, sender, host, frame[1:])
        message_id, size, group, index = struct.unpack("<IIHB", frame[1:12])
        shards, needed = self.fragments.setdefault((sender, host, message_id, size), {}), shard_count(size)
        if len(self.fragments) > FRAGMENTED_MESSAGES:
            del self.fragments[next(iter(self.fragments))]
        if 0 in shards and not shards[0].startswith(
            (certificates.MESSAGE, BALLOT, POLKA) if rule else certificates.MESSAGE
        ):
            return True
        data = range(32 * group, min(32 * group + 32, needed))
        if index >= len(data):
            # The tap cannot use parity, and a host must not rebuild a message that the tap has not read or has dropped.
            return all(n in shards for n in data)
        shards[data[index]] = frame[12:]
        if len(shards) == needed and not self.reads(
            rule, sender, host, b"".join(map(shards.get, range(needed)))[:size]
        ):
            del shards[data[index]]
        return data[index] in shards

    def reads(self, rule, sender, host, message):
        if message.startswith(certificates.MESSAGE):
            self.record(sender, message[2:])
        elif message.startswith(VOUCHER_MESSAGE) and message not in self.seen:
            self.seen.add(message)
            event = {"what": "voucher", "at": round(time.time(), 4), "host": sender, "voucher": message[2:].hex()}
            print(json.dumps(event, separators=(",", ":")), file=self.file)
        if rule and self.drops(rule, sender, host, message):
            self.network.dropped.value = True
            return False
        return True

    def record(self, sender, raw):
        """Each member assembles its own certificate, so only those with a new list, seal or count of seals are kept."""
        try:
            c = certificates.read_certificate(Reader(raw))
            seats = [seat for seat in range(128) if c.signers >> seat & 1]
            confirmation = hash(c[:4])
            parts = {(confirmation, part) for part in [*zip(seats, c.seals), (len(seats), len(c.seals))]}
        except Invalid:
            parts = {raw}
        if not parts <= self.seen:
            self.seen |= parts
            event = {"what": "certificate", "at": round(time.time(), 4), "host": sender, "certificate": raw.hex()}
            print(json.dumps(event, separators=(",", ":")), file=self.file)

    def drops(self, rule, sender, host, message):
        if rule in (Drop.VOTES, Drop.CERTIFICATES) and message.startswith((certificates.MESSAGE, VOUCHER_MESSAGE)):
            return self.network.victim[host]
        if rule == Drop.VOTES:
            return message.startswith((BALLOT, POLKA))
        if message.startswith(SUBMIT):
            entry = read_entry(Reader(message[1:]))
            if rule == Drop.ACCEPTANCES:
                return entry[0] == ACCEPT and self.network.victim[entry[1]]
            return rule == Drop.BUILD_COMMANDS and changes_builds(entry)
        if not message.startswith(BALLOT):
            return False
        r = Reader(message[2:])
        r.number()
        batches = r.listed(lambda: r.listed(lambda: read_entry(r)))
        votes = r.listed(lambda: read_vote(r, batches))
        return any(self.holds_up(rule, batch, precommit) for _, precommit, batch, *_ in votes)

    def holds_up(self, rule, batch, precommit):
        if rule == Drop.HANDOVER_PRECOMMITS:
            accepts = {entry[1:3] for entry in batch if entry[0] == ACCEPT}
            self.accepted |= accepts
            epochs = [epoch for _, epoch in self.accepted]
            return precommit and any(epochs.count(epoch) >= self.plan.seats for _, epoch in accepts)
        if rule == Drop.BUILD_PRECOMMITS:
            return precommit and any(map(changes_builds, batch))
        return len(batch) >= LARGE_BATCH and (
            rule == Drop.LARGE_PREVOTES or rule == Drop.LARGE_PRECOMMITS and precommit
        )


def changes_builds(entry):
    return entry[0] == COMMAND and entry[2] in (ADD_BUILD, RETIRE_BUILDS)
