//! Every size and timing of a stream, each with its reason.

use std::time::Duration;

/// The tail is the last two chunks, so it has at least one chunk's worth of bytes.
pub const TAIL_CHUNKS: u32 = 2;

/// The most bytes that are in flight, or wait for a lost packet. That fills 1 Gbit/s over a round trip of 130 ms
/// even while a loss is repaired.
pub const WINDOW_BYTES_MAX: u32 = 32 << 20;

/// What to ask of the kernel for a stream's socket. It holds the 4 ms of queue below at 8 Gbit/s.
pub const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// The holder reads this much of its file at a time.
pub const READ_BYTES: u32 = 256 << 10;

/// A stream ends once its peer has been silent for this long, or has been of no use.
pub const IDLE_MAX: Duration = Duration::from_secs(3);

/// A holder gives up a receiver that takes fewer bytes a second than this, since others may be waiting for its place.
pub const RATE_MIN: f64 = 128e3;

/// A holder that is still receiving the build looks this often for more of it.
pub const GROWTH_CHECK_EVERY: Duration = Duration::from_millis(2);

/// A stream slows down once its packets wait this long in any queue on the way, which is what it can add to a vote.
pub const QUEUE_TARGET: Duration = Duration::from_millis(4);

/// The first window, and the least, is 32 packets. That is about what one chunk takes.
pub const WINDOW_BYTES_MIN: u64 = 32 * 1200;

/// Queues that other traffic keeps full cannot slow a stream below this many bytes a second. Losses can.
pub const YIELDING_RATE_MIN: f64 = 1e6;

/// A round trip's losses show congestion if they are over this share of it, and this many bytes more. A bad link
/// loses fewer at any speed, and slowing down would not help.
pub const RANDOM_LOSS_MAX: f64 = 0.03;
pub const RANDOM_LOSS_BYTES: f64 = 3.0 * 1500.0;
