"""What a host's disk holds, by "The store" in crates/protocol/README.md."""

from blake3 import blake3
from blocks import COVERED, SIGNATURE, read_block
from certificates import read_certificate
from codec import Invalid, Reader

MARK, HEAD = b"\xc0\xd0\x4e\1", 24
BLOCK, WAL, CANDIDATE, CERTIFICATE = 0, 1, 4, 6
PROOF, LOCK = 0, 2


def check(record, secret):
    """The header's check, and then the record's."""
    size = len(record).to_bytes(4, "little")
    return blake3(b"\1" + size, key=secret).digest(4) + blake3(b"\1" + record, key=secret).digest(12)


def records(store, secret):
    """Each sound record, and where its frame starts."""
    at = 0
    while (at := store.find(MARK, at)) >= 0:
        end = at + HEAD + int.from_bytes(store[at + 4 : at + 8], "little")
        record = store[at + HEAD : end]
        sound = check(record, secret) == store[at + 8 : at + HEAD]
        if sound and store[end : end + 1] == b"\xed":
            yield at, record
        at = end if sound else at + 1


def heights(store, secret):
    """The last height for which it has a block, and the last at which it has precommitted a batch."""
    block = lock = 0
    for r in (Reader(record) for _, record in records(store, secret)):
        kind = r.number()
        if kind == BLOCK:
            block = max(block, r.number())
        elif kind == WAL and (height := r.number()) and r.number() == LOCK:
            lock = max(lock, height)
    return block, lock


def snapshot_height(file):
    """A host that has made a state transfer may hold no block as high as its snapshot."""
    try:
        return Reader(file.read_bytes()[4:]).number()
    except (FileNotFoundError, Invalid):
        return 0


def candidate_in(kind, r):
    """The signature whose candidate this record holds, if it holds one. `r` has read the record's kind."""
    if (
        kind in (WAL, CANDIDATE)
        and r.number() >= 0
        and (kind == CANDIDATE or (r.number(), r.number()) == (PROOF, SIGNATURE))
    ):
        return r.spanned(lambda: (r.number(), r.take(16)))[1]


def evidence(store, secret):
    """For each signature with a candidate here: the height of the store's last block when the first was written."""
    found, height = {}, 0
    for r in (Reader(record) for _, record in records(store, secret)):
        if (kind := r.number()) == BLOCK:
            height = max(height, r.number())
        elif signature := candidate_in(kind, r):
            found.setdefault(signature.hex(), height)
    return found


def blocks(store, secret):
    """Each block that it holds, as (height, bytes)."""
    for r in (Reader(record) for _, record in records(store, secret)):
        if r.number() == BLOCK:
            height, _, _, _ = r.number(), r.number(), r.number(), r.take(32)
            yield height, r.spanned(lambda: read_block(r))[1]


def unordered(store, secret):
    """Of the signatures that its blocks lack: those that it has a candidate for, and those in its certificates."""
    candidates, confirmed = set(), set()
    for r in (Reader(record) for _, record in records(store, secret)):
        kind = r.number()
        if kind == CERTIFICATE:
            confirmed.update(read_certificate(r).signatures)
        elif kind == BLOCK:
            r.number(), r.number(), r.number(), r.take(32)
            ordered = {raw[1:] for fields, raw in read_block(r).batch if fields[0] == SIGNATURE}
            candidates, confirmed = candidates - ordered, confirmed - ordered
        elif signature := candidate_in(kind, r):
            candidates.add(signature)
    return candidates, confirmed


def planted(store, secret):
    """As one who has `disk.key` could leave it: ending in a block whose one signature names another bug."""
    for at, record in reversed(list(records(store, secret))):
        r = Reader(record)
        if r.number() == BLOCK:
            r.number(), r.number(), r.number(), r.take(32)
            if r.number() != COVERED and (r.number(), r.number()) == (1, SIGNATURE):
                r.number()
                forged = record[: r.at] + bytes(16) + record[r.at + 16 :]
                return store[: at + 8] + check(forged, secret) + forged + b"\xed"


def newer(store, secret):
    """As a later version could leave it: ending in a sound record of a kind that this one does not know."""
    record = b"\x7f"
    return store + MARK + len(record).to_bytes(4, "little") + check(record, secret) + record + b"\xed"
