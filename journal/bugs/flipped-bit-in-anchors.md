# One flipped bit in `keys/anchors` keeps a wiped host from catching up

Ids: record-133. Fixed.

An independent test of the core found it.

**How it shows.** The damage does nothing while `data` is intact. Once `data` is lost, the host stays `catching_up` at height 0, and enforces nothing. Its log says only that it is recovering from its peers.

**Cause.** The file has no check, as [the fix for `high-water`](flipped-bit-in-high-water.md) noted. `read_anchors`, in `crates/protocol/store/src/snapshot.rs`, believes whatever decodes. The host then refuses every log and checkpoint, since none has that committee.

**Fix.** The file [has a check](unchecked-vote-and-anchors.md), and counts as lost if that fails.

**Test.** [`flipped_bit_in_anchors.py`](../../testing/known-bugs/cases/disks/flipped_bit_in_anchors.py).
