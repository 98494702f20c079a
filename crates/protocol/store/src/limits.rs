//! The limits of the store, each with its reason.

/// A frame that claims a longer record than this is treated as damage, so that a damaged length
/// cannot make recovery allocate without bound.
pub const RECORD_BYTES_MAX: usize = 16 << 20;

/// A scan reads the file in pieces of at least this size, so that it needs few system calls and
/// little memory.
pub const READ_AHEAD_BYTES: usize = 256 << 10;

/// The kernel reads a file in pages of this size, so a bad sector makes this much unreadable.
pub const PAGE_BYTES: u64 = 4096;

/// A pruned copy is written in pieces of about this size, so that the copy is never held in memory
/// whole.
pub const PRUNE_WRITE_BYTES: usize = 256 << 10;

/// The store is pruned only if more than one part in this many can be dropped. Pruning then copies
/// fewer than four bytes for each byte that it frees.
pub const PRUNE_ONE_IN: u64 = 5;

/// The approximate limit on one answer of excerpts or handovers. It is twice the size of a page of
/// blocks, because each excerpt or handover also carries its committee.
pub const ANSWER_BYTES: usize = 128_000;

/// The store keeps frames in memory until a sync covers them. A flush syncs unasked if there would be
/// more than this, which takes some ten minutes of blocks with no pause.
pub const UNSYNCED_BYTES_KEPT_MAX: usize = 2 << 20;

/// The file of unordered candidates is written afresh once it has doubled and has grown by this much more.
/// Rewriting then costs at most twice what adding did, and a small file is seldom rewritten.
pub const STALE_COPIES_BYTES_MAX: usize = 1 << 20;
