//! The clients' timeouts and limits.

use std::time::Duration;

/// How long a reload may take.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// How often a feed is polled. This adds to the time from an attack to its signature.
pub const FEED_POLL_EVERY: Duration = Duration::from_millis(50);

/// How many inputs are with the agent at once. It answers a new bug only when that is confirmed, so with one
/// call at a time each bug would wait for the certificates of all those before it.
pub const FEED_CALLS_MAX: usize = 16;

/// The pause before a detection is sent again to an agent that is busy or down.
pub const DETECTION_RETRY_AFTER: Duration = Duration::from_millis(250);

/// The most that is read of one crash file or alert. It exceeds any service's `max_request_bytes`,
/// even in Base64.
pub const FEED_BYTES_MAX: u64 = 32 << 20;

/// The inputs that have been read and not yet submitted may take this much memory. Beyond it the
/// feed is not read, and a warning says so.
pub const FEED_QUEUE_BYTES_MAX: usize = 128 << 20;

/// Each waiting input is charged this much more, so that the limit also bounds their number.
pub const FEED_INPUT_OVERHEAD_BYTES: usize = 1 << 10;

/// A log is known by this many of its first bytes, which hold the time of its first event.
pub const LOG_START_BYTES: usize = 256;

/// A log that has been rotated is still read until it has been quiet for this long, since Suricata
/// writes to it until it is told to reopen.
pub const ROTATED_LOG_QUIET: Duration = Duration::from_secs(60);

/// How many rotated logs are read at a start, from the newest. New alerts wait behind theirs.
pub const ROTATED_LOGS_MAX: usize = 2;

/// How many places in a damaged line are tried as the start of an event. Each try may read the whole line.
pub const TORN_LINE_STARTS_MAX: usize = 256;
