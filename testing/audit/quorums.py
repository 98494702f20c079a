"""Quorums whose signers may abstain, by "Vouchers" in docs/protocol.md."""

from typing import NamedTuple

import aggregates
from codec import H, Invalid, Reader, listed, number

HAS_ABSTENTIONS = 1 << 127
VOUCHER_MESSAGE = b"\0\x0e"
Committee = dict[int, bytes]


class Voucher(NamedTuple):
    abstainers: int
    signature: bytes
    epoch: int
    last_ordered: bytes
    signers: int
    commitments: list[bytes]
    total: bytes


def read_voucher(r: Reader, abstainers: int = 0) -> Voucher:
    signature = r.spanned(lambda: (r.number(), r.take(16)))[1]
    epoch, last_ordered = r.number(), r.spanned(lambda: r.byte() and r.number())[1]
    return Voucher(abstainers, signature, epoch, last_ordered, r.number(), r.listed(lambda: r.take(32)), r.take(32))


def read_abstentions(r: Reader) -> tuple[bytes, list[Voucher]]:
    _, outgoing = r.spanned(lambda: (r.number(), r.listed(lambda: (r.number(), r.take(32)))))
    return outgoing, r.listed(lambda: read_voucher(r, r.number()))


def read_quorum(r: Reader) -> tuple[int, list[bytes], bytes]:
    """The signers, their seals, and the encoded abstentions if there are any."""
    bitmap, seals = r.number(), r.listed(lambda: r.take(64))
    abstentions = r.spanned(lambda: read_abstentions(r))[1] if bitmap & HAS_ABSTENTIONS else b""
    return bitmap & ~HAS_ABSTENTIONS, seals, abstentions


def encoded(signers: int, seals: list[bytes], abstentions: bytes) -> bytes:
    return bytes(number(signers | HAS_ABSTENTIONS * bool(abstentions)) + listed(seals) + abstentions)


def replayed(epoch: int, signature: bytes, last_ordered: bytes) -> bytes:
    return bytes(b"\x0c" + number(epoch) + signature + last_ordered)


def verify_voucher(voucher: Voucher, fleet: bytes, committee: Committee, quorum: int) -> None:
    keys = [key for seat, key in enumerate(committee.values()) if voucher.signers >> seat & 1]
    digest = H("cordon statement", fleet, replayed(voucher.epoch, voucher.signature, voucher.last_ordered))
    if not len(keys) == len(voucher.commitments) == quorum:
        raise Invalid("a voucher has not exactly 2f+1 signers")
    sealed = [(key, digest, r) for key, r in zip(keys, voucher.commitments, strict=True)]
    if not aggregates.is_valid(sealed, voucher.total):
        raise Invalid("a voucher's seal is not its member's")


def statements(
    fleet: bytes, committees: list[Committee], signers: int, abstentions: bytes, statement: bytes
) -> list[bytes]:
    """What each signer must have sealed. Raises unless the vouchers are sound. The signers' committee is the last."""
    epoch = len(committees) - 1
    seats = [seat for seat in range(len(committees[epoch])) if signers >> seat & 1]
    if not abstentions:
        return [statement] * len(seats)
    outgoing, vouchers = read_abstentions(Reader(abstentions))
    for voucher in vouchers:
        if voucher.epoch not in (epoch - 1, epoch):
            raise Invalid("a voucher is of another committee")
        verify_voucher(voucher, fleet, committees[voucher.epoch], len(seats))
    before = b"\x0d" + H("cordon statement", fleet, statement) + H("cordon committee", outgoing)
    unreplayed = ([each.signature for each in vouchers if each.abstainers >> seat & 1] for seat in seats)
    return [before + listed(signatures) if signatures else statement for signatures in unreplayed]
