//! The timings and limits of the link to the servers.

use std::time::Duration;

/// The most servers that may be linked, in all and of one user. A further one tries again.
pub const SERVERS_MAX: usize = 512;
pub const SERVERS_PER_USER_MAX: usize = 128;

/// A user's sidecars may send a thousand messages a second, after a burst of 100. New connections are
/// accepted at the same rate.
pub const SERVER_FRAME_COST: Duration = Duration::from_millis(1);
pub const SERVER_FRAME_BURST: Duration = Duration::from_millis(100);

/// A sidecar that takes longer to finish a message loses its connection.
pub const SERVER_FRAME_TIMEOUT: Duration = Duration::from_secs(10);

/// The longest message of a sidecar, other than a transcript.
pub const SMALL_SERVER_FRAME_BYTES_MAX: usize = 32 << 10;

/// How many long searches run at once. As many groups' reports are replayed beside them, or one for each of the
/// searches' cores if that is more, since much of a search can use only one.
pub const SEARCHES_AT_ONCE: usize = 2;

/// How many of a group's reports may be put off for a long search. A further one holds up the group's next.
pub const SEARCHES_QUEUED_MAX: usize = 4;

/// How many of a group's reports may wait for their confirmation. Each keeps only its minimised input.
pub const CONFIRMATIONS_AWAITED_MAX: usize = 32;

/// The processor time for one replay of a server's recent input.
pub const SERVER_REPLAY_BUDGET: Duration = Duration::from_secs(2);

/// The longest search for the part of a transcript that the fault needs.
pub const MINIMISE_FOR: Duration = Duration::from_secs(10);

/// After a burst, a group's reports that come to nothing take at most half of one core, and its long
/// searches as much again.
pub const FUTILE_REPLAY_COST: u32 = 2;
pub const FUTILE_REPLAY_BURST: Duration = Duration::from_secs(30);

/// After a long search that came to nothing, its server's name gets no other for this many times as long.
pub const FUTILE_SEARCH_BACKOFF: u32 = 3;

/// How often a host tries a report that it cannot replay, and the first and the longest pause between two tries.
pub const SERVER_REPORT_ATTEMPTS: usize = 20;
pub const SERVER_REPORT_RETRY: Duration = Duration::from_millis(500);
pub const SERVER_REPORT_RETRY_MAX: Duration = Duration::from_secs(4);

/// A group of servers gets ten log lines a second, after a burst of 100. The metrics count the rest.
pub const SERVER_LINE_COST: Duration = Duration::from_millis(100);
pub const SERVER_LINES_BURST: Duration = Duration::from_secs(10);

/// How many faults of one server are remembered, so that each has one line.
pub const SERVER_NAMES_LOGGED_MAX: usize = 1024;

/// An agent that has seen no server saves new signatures after a random wait, or when it stops. The wait is at most this
/// long for each host of the fleet. Where hosts share a disk, their syncs would otherwise hold up the members'.
pub const SERVERLESS_SAVE_DELAY_PER_HOST: Duration = Duration::from_millis(30);
pub const SERVERLESS_SAVE_DELAY_MAX: Duration = Duration::from_secs(60);

/// The pause after the tables' files are brought up to date, and after a failure to do so.
pub const TABLE_SAVE_PAUSE: Duration = Duration::from_millis(100);
pub const TABLE_SAVE_RETRY: Duration = Duration::from_secs(1);

/// How many records of stopped attacks are kept, which takes about 1 MB.
pub const STOPS_KEPT_MAX: usize = 4096;

/// How much of their file is read. A record has three texts of 160 bytes at most.
pub const STOPS_FILE_BYTES_MAX: u64 = 1024 * STOPS_KEPT_MAX as u64;

/// How long after a new record they are saved.
pub const STOPS_SAVED_AFTER: Duration = Duration::from_secs(2);

/// How many of the newest are written at once, for an agent that is killed before then. So are any others that are unsaved.
pub const STOPS_LATEST_MIN: usize = 256;

/// How long such a record waits to hear how the fault was contained. A sidecar reports each second.
pub const STOP_OPEN_FOR: Duration = Duration::from_millis(1500);

/// How long a revocation waits for its table's file. It must reach the servers in 2 s, even if the disk hangs.
pub const LIFT_WAIT_MAX: Duration = Duration::from_millis(500);

/// How long after its last crash a server may detect for that reason.
pub const CRASH_WARNS_FOR: Duration = Duration::from_secs(600);
