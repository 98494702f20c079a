//! The limits of the log and of the fleet.
//!
//! Most of these limits decide what is valid, so every host of a fleet must have the same values,
//! and `docs/protocol.md` states them. Some error messages repeat a value in words. The settings
//! that differ between fleets are in [`crate::Genesis`].

/// The most entries in one batch. It bounds the size of a proposal and the work of checking one.
pub const BATCH_ENTRIES_MAX: usize = 256;

/// The most join entries in one batch. A join takes about 300 bytes, and a member's ballot must
/// have room for four batches.
pub const BATCH_JOINS_MAX: usize = 64;

/// The most that a page of blocks holds, as counted by [`crate::Block::bytes`]. That is 46
/// certificates of 21 seals, or one run of 3,000 signatures. The same limit applies to a run, so
/// that a host can always pass on a run that it has accepted.
pub const PAGE_BYTES_MAX: usize = 64_000;

/// The largest captured input that can be reported. Every host must be able to pass on what any other
/// has accepted, so a message with a larger one is refused where it is decoded.
pub const INPUT_BYTES_MAX: usize = 4 << 20;

/// A larger exploit is trimmed to this size if it can be. Inputs of this size meet the deadlines.
pub const TRIMMED_BYTES: usize = 64 << 10;

/// The most signatures in one confirmation, which is twice what a member accepts from submitters. If
/// more than this are waiting for the log, confirmation pauses until ordering has caught up.
pub const CONFIRMATION_SIGNATURES_MAX: usize = 8192;

/// A checkpoint's state is hashed and sent in chunks of this size, so that each chunk can come from
/// a different peer. A chunk fits in the 32 shards of one erasure-coded group.
pub const STATE_CHUNK_BYTES: usize = 44_000;

/// The state has this much of the head of each block that ordered a signature. Another block with the
/// same prefix takes 2^128 hashes to find, and whole heads would make the state much larger.
pub(crate) const HEAD_PREFIX_BYTES: usize = 16;

/// The most seats on a committee. It is the greatest 3f+1 that fits the 128-bit bitmap of a
/// quorum's signers.
pub const SEATS_MAX: usize = 127;

/// The most draws in one `rotate_every`: the scheduled draw, and one more if that runs out of
/// substitutes. Each further draw would give an attacker another chance to capture the committee.
pub const DRAWS_PER_TERM_MAX: u32 = 2;

/// How many hosts keep a signature's evidence in addition to the members. Each is chosen by four
/// bytes of one 32-byte hash, so there can be at most eight.
pub(crate) const EVIDENCE_REPLICAS: usize = 6;
/// So many of them are outside the committee that ordered the signature, so that one may fail with all its members.
pub(crate) const OUTSIDE_REPLICAS_MIN: usize = 2;
/// In a larger fleet, all six draws hit that committee for under one signature in 16 million. Its hosts are spared
/// the work of finding out.
pub(crate) const HOSTS_PER_SEAT_WITH_SPARES_MAX: usize = 16;

/// The most operators that a fleet can ever have, including removed ones, because an operator's
/// number is one byte.
pub const OPERATORS_MAX: usize = 255;

/// The most hosts that one command can enrol. It bounds the size of the entry, since each host
/// takes 116 bytes and a name.
pub const COMMAND_JOINS_MAX: usize = 256;

/// The most successors that one command can name. Each takes at most eight bytes in a log of under
/// 2^28 entries, so the command is no larger than a page.
pub const SUCCESSORS_MAX: usize = 7900;

/// The most builds of one service that can be enrolled at once. Every host keeps each of them.
pub(crate) const ENROLLED_BUILDS_MAX: usize = 32;

/// The most bugs that one command can move. Each takes 32 bytes, so the command is no larger than a page.
pub const MOVED_BUGS_MAX: usize = 1900;

/// The same room, for what a second enrolment lifts.
pub const LIFTED_BYTES_MAX: usize = 32 * MOVED_BUGS_MAX;

/// The most join tokens that can be live at once, since every host holds them all. At the limit, no
/// token can be issued until another has ended.
pub(crate) const LIVE_TOKENS_MAX: usize = 1024;

/// The most uses that all live tokens can have together. Every host remembers eight bytes for each
/// use of a live token, so this bounds those fingerprints at 8 MiB.
pub(crate) const TOKEN_USES_MAX: u64 = 1 << 20;

/// The longest name of a host, a datacenter or an operator. It bounds what a joining host can add
/// to the state.
pub(crate) const NAME_BYTES_MAX: usize = 128;

/// The size of the largest module that can be enrolled. Its holders fetch it into memory.
pub const MODULE_BYTES_MAX: u32 = 256 << 20;

/// How many of a host's earlier records are kept. A host that was down while its record changed is
/// still answered at the addresses in these records.
pub(crate) const FORMER_RECORDS_MAX: usize = 4;

/// How many retired identity keys are stored in one segment. Adding a key copies only the last
/// segment, and clones of the chain share the others.
pub(crate) const SEGMENT_RECORDS: usize = 256;

/// A restart verifies seals in batches of about this many. Batching halves the cost of each seal,
/// and the limit bounds the memory that a batch needs.
pub(crate) const CLAIMS_PER_CHECK: usize = 230;

/// A module travels in chunks of this size, which is about 24 datagrams. It must be a power of two, so
/// that each chunk is a subtree of the module's hash.
pub const MODULE_CHUNK_BYTES: usize = 32 << 10;

/// A host holds about this many bytes of builds as a witness. Unpacked, they take as much again.
pub(crate) const WITNESSED_BYTES: u64 = 384 << 20;

/// A service has at least this many witnesses on average, and this many more for each report that a candidate needs.
/// That is 82 for a committee of 31, so a lost datacenter and a few liars leave several times the 11 that are needed.
pub(crate) const WITNESSES_MIN: u64 = 16;
pub(crate) const WITNESSES_PER_REPORT: u64 = 6;

/// About this many of a service's witnesses in each datacenter are warm. That is twice the 64 that count as assigned to
/// a submitter, so chance never leaves fewer than those. A smaller datacenter has all of its witnesses warm.
pub(crate) const WARM_WITNESSES: u64 = 128;
