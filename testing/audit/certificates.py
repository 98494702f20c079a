"""Certificates of confirmation, by "Confirmation" in docs/protocol.md."""

from collections import namedtuple

import aggregates
import quorums
from codec import H, Invalid, Reader, listed, number, sealed_by

MESSAGE = b"\0\4"
Certificate = namedtuple("Certificate", "epoch number height signatures signers seals abstentions", defaults=[b""])


def read_confirmation(r):
    """The first four fields of a certificate."""
    return r.number(), r.number(), r.number(), tuple(r.listed(lambda: r.spanned(lambda: (r.number(), r.take(16)))[1]))


def read_certificate(r):
    fields, (bitmap, seals, abstentions) = read_confirmation(r), quorums.read_quorum(r)
    return Certificate(*fields, bitmap, tuple(seals), abstentions)


def confirmation(c):
    return number(c.epoch) + number(c.number) + number(c.height) + listed(c.signatures)


def encoded(c):
    return confirmation(c) + quorums.encoded(c.signers, c.seals, c.abstentions)


def statement(c):
    return b"\7" + confirmation(c)


def signers(c, committee):
    return [member for seat, member in enumerate(committee) if c.signers >> seat & 1]


def verify(c, chain):
    """Raises unless 2f+1 members of the committee that it names have sealed it."""
    ordered = [(Reader(signature).number(), signature) for signature in c.signatures]
    if not 1 <= len(ordered) <= 8192 or any(a >= b for a, b in zip(ordered, ordered[1:])):
        raise Invalid("its list is empty, too long or out of order")
    if c.epoch > chain.epoch or c.height > chain.height:
        raise Invalid("it names a committee or a height that the log never reached")
    committee = chain.committees[c.epoch]
    keys = [committee[member] for member in signers(c, committee)]
    f, fleet = chain.roster.f, chain.roster.fleet
    if not len(keys) == c.signers.bit_count() == 2 * f + 1 or len(c.seals) not in (f + 1, 2 * f + 1):
        raise Invalid("it has not exactly 2f+1 signers")
    sealed = quorums.statements(fleet, chain.committees[: c.epoch + 1], c.signers, c.abstentions, statement(c))
    if len(c.seals) == len(keys):
        is_sealed = all(sealed_by(key, seal, fleet, each) for key, seal, each in zip(keys, c.seals, sealed))
    else:
        *commitments, total = (half for seal in c.seals for half in (seal[:32], seal[32:]))
        digests = [H("cordon statement", fleet, each) for each in sealed]
        is_sealed = aggregates.is_valid(list(zip(keys, digests, commitments)), total)
    if not is_sealed:
        raise Invalid("a seal is not its member's")
