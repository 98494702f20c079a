//! Every size and limit of the link, each with its reason.
//!
//! Its caller decides how many peers' keys are cached, and how often
//! [`crate::Link::sweep`] runs.

use cordon_ledger::Time;

// Sizes on the wire. Changing one of these changes the format in `docs/protocol.md`.

/// With its IPv6 and UDP headers, a datagram of this size fits the least MTU that IPv6 allows, 1,280
/// bytes. It therefore crosses tunnels that drop fragments. QUIC assumes the same (RFC 9000, section 14).
pub const DATAGRAM_BYTES_MAX: usize = 1200;

/// What encryption adds to a frame: a header of 17 bytes and a Poly1305 tag of 16.
pub const OVERHEAD_BYTES: usize = 33;

pub(crate) const FRAME_BYTES_MAX: usize = DATAGRAM_BYTES_MAX - OVERHEAD_BYTES;

/// The largest shard fills a frame, apart from its own header of 12 bytes.
pub(crate) const SHARD_BYTES_MAX: usize = FRAME_BYTES_MAX - 12;

/// Room for a detected input of 4 MiB, and 64 KiB for the reports and fields that travel with it.
pub const MESSAGE_BYTES_MAX: usize = (4 << 20) + (64 << 10);

/// Parity is computed over groups of this many data shards. A larger group would need less parity
/// for the same protection, but the work for each byte grows with the group.
pub(crate) const GROUP_DATA_SHARDS_MAX: usize = 32;

/// How many parity shards follow a group's data shards: from 2 for one shard to 4 for a full group.
///
/// At 1% loss, a message of 64 KiB (57 data shards) arrives whole only 56 times in 100 without
/// parity. With it, fewer than one message in 10,000 must be sent again.
pub(crate) fn parity_shards(data_shards: usize) -> usize {
    1 + data_shards.div_ceil(12)
}

/// A discovery query is padded to this size, and no answer is larger. An attacker who forges a
/// query's source address therefore cannot use a host to amplify traffic.
pub(crate) const QUERY_BYTES: usize = 640;

/// How many other hosts' addresses a discovery answer gives. Sixteen IPv6 addresses take at most
/// 320 bytes, which leaves half of the answer for its other fields.
pub const ADDRESSES_MAX: usize = 16;

// Reassembly. When one of these limits is reached, the incomplete message that is arriving most slowly is dropped.

/// The memory for all incomplete messages, 12 MiB, which is nearly three of the largest size.
pub(crate) const SHARDS_HELD_MAX: usize = (12 << 20) / SHARD_BYTES_MAX;

/// Bounds the list of incomplete messages, which is searched for every shard that arrives.
pub(crate) const INCOMPLETE_MESSAGES_MAX: usize = 256;

/// A sender that starts more messages than this loses its own slowest one. A single sender therefore cannot
/// take all of the [`INCOMPLETE_MESSAGES_MAX`] places, and a window of a module's chunks can still arrive in any order.
pub(crate) const INCOMPLETE_MESSAGES_PER_SENDER_MAX: usize = 40;

/// How many delivered messages are remembered, of short ones and of long ones. Parity shards usually arrive just
/// after their message is complete, and must not start that message again.
pub(crate) const DELIVERED_MESSAGES_MAX: usize = 64;

// Fetching the lost groups of a long message.

/// A message of more data shards is long. TCP takes it that every path can queue this many (RFC 6928).
pub(crate) const SHORT_SHARDS_MAX: usize = 10;

/// The receiver begins once no shard of the message has come for this long.
pub(crate) const REPAIR_AFTER: Time = Time::from_millis(25);
/// One that has datagrams still to read waits longer, since the rest may be among those.
pub(crate) const REPAIR_AFTER_IF_BEHIND: Time = Time::from_millis(500);
/// It stops once none has come for this long. The protocol that wants the message then asks for it again.
pub(crate) const REPAIR_GIVEN_UP_AFTER: Time = Time::from_secs(5);

/// A group has 40 KB, so one sender 80 ms away gives 8 MB/s, and all of them have 1.3 MB in flight. Senders
/// that never answer, such as liars and hosts of 0.2.0, draw 100 requests a second in all.
pub(crate) const REPAIR_FETCH: cordon_fetch::Limits = cordon_fetch::Limits {
    first_window: 4,
    window_max: 16,
    requests_max: 32,
    margin: Time::from_millis(50),
    timeouts_burst: 32,
    timeout_cost: Time::from_millis(10),
};

/// A sender keeps a long message for this long after its last use, and keeps 32 MiB of them.
pub(crate) const SENT_KEPT_FOR: Time = REPAIR_GIVEN_UP_AFTER;
pub(crate) const SENT_FRAMES_MAX: usize = (32 << 20) / FRAME_BYTES_MAX;
/// A receiver may fetch this many times the message's frames, which bounds what a liar can add to a sender's work.
pub(crate) const RESENT_COPIES_MAX: usize = 3;
/// For this long after a receiver's last request, the same message is not sent to it afresh.
pub(crate) const FETCHING_FOR: Time = Time::from_secs(1);

// Replay protection.

/// A datagram is refused once this many later ones from its sender have been accepted. The window lets the shards
/// of the largest message arrive in any order.
pub(crate) const REPLAY_WINDOW_MAX: usize = 8192;
/// Each sweep narrows the window to this, which costs 1 KiB for each peer. The rest of the memory is therefore
/// bounded by the datagrams that a host can read between two sweeps.
pub(crate) const REPLAY_WINDOW: usize = 128;

/// A peer whose clock is ahead at all is noted as this many nanoseconds ahead at least, about 1 ms.
pub(crate) const CLOCK_LEAD_MIN: u64 = 1 << 20;

/// A peer that gets a clock notice counts up from its floor, by one for each datagram. This many
/// timestamps above the floor are therefore no sign that its clock is ahead.
pub(crate) const CORRECTED_TIMESTAMPS: u64 = 1 << 26;

/// The saved ceiling of a host's own clock is this many nanoseconds ahead. That is about as long as a reboot
/// takes, and until the clock has passed it, each peer loses its first datagram to the rebooted host.
pub(crate) const OWN_CEILING_AHEAD: u64 = 60_000_000_000;

/// It is saved again once the clock is this near, so that no message waits for the write.
pub(crate) const OWN_CEILING_RENEWED_WITHIN: u64 = 10_000_000_000;

/// After a start, a pause or a jump of the clock, messages do wait for that write, but for no more nanoseconds
/// than this. A host whose disk hangs must go on guarding.
pub(crate) const OWN_NOTE_WAIT_MAX: u64 = 100_000_000;

// Discovery. When one of these lists is full, a new item replaces a random one, so liars who fill a
// list cannot keep honest items out of it.

/// How many addresses from answers are kept, which is eight full answers.
pub(crate) const LEARNED_ADDRESSES_MAX: usize = 8 * ADDRESSES_MAX;

/// For how many of the addresses that were last asked an answer may come from another address.
pub(crate) const ASKED_ADDRESSES_MAX: usize = 256;

/// How many unverified peers are kept. A peer's provisional id is its place in the list as one
/// byte, so this must stay below 256.
pub(crate) const BOOTSTRAP_PEERS_MAX: usize = 32;

/// For how many peers that only discovery has found a link remembers the highest timestamp, once
/// they have left its cache. That takes under 100 KB.
pub(crate) const PROVISIONAL_FLOORS_MAX: usize = 1024;

/// The saved lead of the clock over the uptime has this many nanoseconds to spare, as the two are read in turn.
/// A restarted host refuses fresh datagrams for as long, so it must be shorter than a start.
pub(crate) const OWN_LEAD_SLACK: u64 = 100_000;
