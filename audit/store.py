"""What a host's disk holds, by "The store" in docs/protocol.md."""

from blake3 import blake3

from codec import Reader

MARK, HEAD = b"\xc0\xd0\x4e\1", 24
BLOCK, NOTE, LOCK = 0, 1, 2


def records(store, secret):
    at = 0
    while (at := store.find(MARK, at)) >= 0:
        end = at + HEAD + int.from_bytes(store[at + 4 : at + 8], "little")
        record = store[at + HEAD : end]
        sound = blake3(b"\1" + record, key=secret).digest(16) == store[at + 8 : at + HEAD]
        if sound and store[end : end + 1] == b"\xed":
            yield record
        at = end if sound else at + 1


def heights(store, secret):
    """The last height for which it has a block, and the last at which it has precommitted a batch."""
    block = lock = 0
    for r in map(Reader, records(store, secret)):
        kind = r.number()
        if kind == BLOCK:
            block = max(block, r.number())
        elif kind == NOTE and (height := r.number()) and r.number() == LOCK:
            lock = max(lock, height)
    return block, lock
