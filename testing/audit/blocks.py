"""Decodes the roster, entries and blocks, by docs/protocol.md. Entries are tuples that sort as a batch must."""

import socket
from collections import namedtuple

from codec import H, Invalid, Reader, digest, mix, number
from quorums import read_quorum

MAGIC = b"cordon roster 1\n"
KINDS = ["signature", "accept", "replace", "draw", "checkpoint", "expire", "join", "lapse", "command", "redraw"]
SIGNATURE, ACCEPT, COMMAND = 0, 1, 8
ADD_BUILD, RETIRE_BUILDS = 16, 17
ORDINARY, CUMULATIVE, COVERED = range(3)
RECORD_BYTES = 116

Host = namedtuple("Host", "identity link first_term address datacenter eligible")
Applicant = namedtuple("Applicant", "token moving name identity link first_term address seen supersedes")
Block = namedtuple("Block", "kind batch round signers seals abstentions", defaults=[b""])


class Roster:
    def __init__(self, data):
        r = Reader(data[len(MAGIC) :])
        read_seals(r)
        _, genesis = r.spanned(lambda: self.read_genesis(r))
        records = r.data[r.at :]
        self.allows_redraws = not data.startswith(MAGIC)
        self.fleet = H("cordon roster 2" if self.allows_redraws else "cordon roster", genesis, digest(records))
        self.hosts = [read_record(r) for _ in range(len(records) // RECORD_BYTES)]
        self.f = (self.seats - 1) // 3

    def replicas(self, signature):
        build = Reader(signature).number()
        return {rank_by_bug(signature, k << 32 | build) % 2**32 % len(self.hosts) for k in range(6)}

    def read_genesis(self, r):
        self.operators = r.listed(lambda: read_operator(r))
        self.operators_needed, self.seats, self.seed = r.byte(), r.byte(), r.take(32)
        for _ in range(8):
            r.number()
        self.datacenters = r.listed(r.text)
        self.services = r.listed(lambda: read_module(r))
        r.listed(r.sized), r.listed(r.sized)


def rank_by_bug(signature, x):
    a, b = (int.from_bytes(signature[-16:][at : at + 8], "little") for at in (0, 8))
    return mix(mix(x ^ a) ^ b)


def read_seals(r):
    return r.listed(lambda: (r.byte(), r.take(64)))


def read_operator(r):
    """Its signing key, or None for a viewer, and its link key."""
    return r.take(32) if r.byte() else None, r.take(32)


def read_module(r):
    """The name of its service, and its digest."""
    return (r.text(), r.take(32), r.number())[:2]


def read_record(r):
    keys, address = (r.take(32), r.take(32), r.take(32)), (r.take(16)[12:], int.from_bytes(r.take(2), "big"))
    return Host(*keys, address, r.byte(), r.byte())


def read_applicant(r):
    """`moving` is empty for a new host, and otherwise holds the host's id. The audit uses only IPv4 addresses."""
    token, moving, name = r.take(32), (r.number(),) if r.byte() else (), r.text()
    keys, address = (r.take(32), r.take(32), r.take(32)), (r.take(16 if r.number() else 4), r.number())
    return Applicant(token, moving, name, *keys, address, r.number(), r.number() if r.byte() else None)


def read_successors(r):
    """A build, `carried_through` or `kept`, and the successors."""
    return r.number(), r.number(), tuple(r.listed(lambda: (r.number(), r.number())))


def read_addition(r):
    """The module's service and digest, each old and new name, and whether the build becomes the newest."""
    return *read_module(r), tuple(r.listed(lambda: (r.take(16), r.take(16)))), r.byte()


def read_observers(r: Reader) -> tuple[int, tuple[int, ...], tuple[int, ...]]:
    return r.byte(), tuple(r.listed(r.byte)), tuple(r.listed(r.number))


def read_reenrolment(r: Reader) -> tuple:
    """The module's service and digest, the revoked bugs, and what is observed: all, single bugs and new ones."""
    module, revoked, is_observed = read_module(r), tuple(r.listed(lambda: r.take(16))), r.byte()
    return *module, revoked, is_observed, tuple(r.listed(lambda: (r.take(16), read_observers(r)))), read_observers(r)


def udp_address(address):
    return socket.inet_ntoa(address[0]), address[1]


# Each command's name and the reader of its argument, in the order of their numbers.
COMMANDS = [
    ("enrol", read_module),
    ("activate", read_successors),
    ("retire", Reader.text),
    ("observe", lambda r: (r.text(), r.byte())),
    ("revoke", Reader.number),
    ("allow", Reader.number),
    ("rotate", lambda r: r.take(32)),
    ("add_hosts", lambda r: (r.number(), r.listed(lambda: (r.text(), read_record(r))))),
    ("update", lambda r: (r.number(), read_record(r))),
    ("leave", Reader.number),
    ("token", lambda r: (r.take(32), r.text(), r.number(), (r.number(), r.number()), r.byte())),
    ("withdraw", lambda r: r.take(32)),
    ("operator", lambda r: (r.text(), read_operator(r) if r.byte() else None)),
    ("threshold", Reader.byte),
    ("expel", Reader.number),
    ("successors", read_successors),
    ("add_build", read_addition),
    ("retire_builds", lambda r: tuple(r.listed(r.number))),
    ("bar", lambda r: r.spanned(lambda: (r.number(), r.take(16)))[1]),
    ("observe_entry", lambda r: (r.number(), read_observers(r))),
    ("observe_new", lambda r: (r.text(), read_observers(r))),
    ("observe_bug", lambda r: (r.number(), r.take(16), read_observers(r))),
    ("reenrol", read_reenrolment),
    ("allow_redraws", lambda r: None),
]


def read_approval(r):
    """The operator, the encoded expiry with the members' own, the proof of its randomness if any, and the seal."""
    operator = r.byte()
    _, expiry = r.spanned(lambda: (r.number(), r.number(), r.listed(lambda: (r.number(), r.number(), r.number()))))
    return operator, expiry, r.take(80) if r.byte() else None, r.take(64)


def read_entry(r):
    kind = r.number()
    if kind == COMMAND:
        serial, basis, command = r.number(), r.take(32), r.number()
        if command >= len(COMMANDS):
            raise Invalid(f"a command of kind {command}")
        argument, raw = r.spanned(lambda: COMMANDS[command][1](r))
        approvals = r.listed(lambda: read_approval(r))
        before = b"\4" + number(serial) + basis
        seals = [(n, before + expiry + number(command) + raw, seal) for n, expiry, _, seal in approvals]
        proofs = [(n, number(serial) + basis + number(command) + raw, proof) for n, _, proof, _ in approvals if proof]
        return COMMAND, serial, command, argument, basis, seals, proofs
    if kind >= len(KINDS):
        raise Invalid(f"an entry of kind {kind}")
    return kind, *{
        "signature": lambda: (r.number(), r.take(16)),
        "accept": lambda: (r.number(), r.number(), r.take(32), r.take(64)),
        "replace": lambda: (r.number(), r.number(), r.number()),
        "draw": lambda: (r.number(), r.number()),
        "redraw": lambda: (r.number(), r.number(), r.byte()),
        "checkpoint": lambda: (r.number(), r.take(32), r.number()),
        "expire": lambda: (r.number(), r.take(32)),
        "lapse": lambda: (r.number(), r.number()),
        "join": lambda: (*r.spanned(lambda: read_applicant(r)), r.take(64), r.take(64)),
    }[KINDS[kind]]()


def read_vote(r, batches):
    """The round, the phase and the batch of a ballot's vote."""
    vote = r.number(), r.number(), batches[r.byte()] if r.byte() else []
    r.take(64), r.take(64 * r.byte()), r.listed(lambda: (r.number(), r.take(16)))
    return vote


def read_block(r):
    kind, batch = r.number(), r.listed(lambda: r.spanned(lambda: read_entry(r)))
    return Block(kind, batch, r.number(), *read_quorum(r))


def read_run(data):
    """The blocks that these bytes hold, one after another."""
    r, run = Reader(data), []
    while r.at < len(data):
        run.append(read_block(r))
    return run


def runs(blocks):
    """Joins each covered block to those after it, as far as one with a certificate. Both lists hold (height, bytes)."""
    run = []
    for height, raw in blocks:
        run.append((height, raw))
        if raw[0] != COVERED:
            yield run[0][0], b"".join(raw for _, raw in run)
            run = []
    if run:
        yield run[0][0], b"".join(raw for _, raw in run)
