//! Every timeout and limit of the proxy, each with its reason. The limits that an operator can set
//! are options, in `listener.rs`.

use std::time::Duration;

// Clients

/// How long a client may stall in the middle of sending a request or reading a reply. It matches
/// nginx's default for each.
pub const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);

/// How long a connection may be idle between HTTP requests. nginx and HAProxy keep an idle
/// connection for less, so they close it first, and never send a request on one that is closing.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// How long a closing connection stays open for its client to read a refusal, and the replies
/// before it.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// When a connection must be evicted, its address's use counts once more for each such time in which
/// the connection has made no progress.
pub const IDLE_WEIGHT_STEP: Duration = Duration::from_millis(100);

/// Idleness counts only up to this long, so that an address that floods the proxy outweighs a small
/// pool of idle connections.
pub const IDLE_WEIGHT_MAX: Duration = Duration::from_secs(5);

/// The longest head of a request or a response. Servers allow far less, so no legitimate one is
/// refused.
pub const HEAD_BYTES_MAX: usize = 256 << 10;

/// How many clients may wait to be accepted: as many as the default `--max-connections`.
pub const LISTEN_BACKLOG: u32 = 4096;

/// The pause after `accept` fails, so that running out of files does not make the proxy spin.
pub const ACCEPT_RETRY_AFTER: Duration = Duration::from_millis(100);

/// How often a new client tries again for a slot while none can be evicted.
pub const ADMIT_RETRY_AFTER: Duration = Duration::from_millis(10);

// The server

/// How long the server may read nothing of a request whose client has gone. Its connection is then
/// reset. This matches [`CLIENT_TIMEOUT`].
pub const SERVER_STALL_TIMEOUT: Duration = Duration::from_secs(60);

// Files and memory

/// The files that one connection can have open: two sockets and two temporary files.
pub const FILES_PER_CONNECTION: u64 = 4;

/// The files that are kept for [`AGENT_CONNECTIONS_MAX`], [`SCRAPERS_MAX`]
/// and the process itself.
pub const FILES_RESERVED: u64 = 400;

/// Each socket's read buffer. It is small, because thousands of connections have two each.
pub const SOCKET_BUFFER_BYTES: usize = 16 << 10;

/// The most that one spool keeps in memory, so that 4,096 requests hold about 128 MiB. Most
/// requests are smaller, and never touch the disk.
pub const SPOOL_MEMORY_BYTES_MAX: usize = 32 << 10;

/// How much of a spool's file is read back at a time, which bounds the memory that sending it
/// takes.
pub const SPOOL_READ_BYTES: u64 = 64 << 10;

// Calls to the agent

/// How many calls may be in flight. It is more than the requests that the agent holds for the
/// committee, so that those delay no others. It is far fewer than the connections that the agent
/// accepts, so that its other clients still get in.
pub const AGENT_CONNECTIONS_MAX: usize = 320;

/// A check of more bytes than this is *large*. It may take long, so it has its own queue and
/// timeout.
pub const SMALL_CHECK_BYTES_MAX: u64 = 256 << 10;

/// How many large checks may be in flight. Others wait, so that they cannot take every connection.
pub const LARGE_CHECKS_MAX: usize = 8;

/// How long a check may take before the request counts as unchecked. It exceeds the 1 s for which
/// the agent may hold a request while the committee decides.
pub const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// The same for a large check, including its wait in the queue.
pub const LARGE_CHECK_TIMEOUT: Duration = Duration::from_secs(30);

/// How long the call for a service's policy may take. It needs no replay, so an agent that takes
/// longer counts as down.
pub const SKIPPED_TIMEOUT: Duration = Duration::from_secs(1);

/// Within that time, the call is made this often if the agent closes its connection. An agent does
/// so only after 50 ms, so these calls outlast the time.
pub const POLICY_CALLS_MAX: usize = 20;

/// How long a reload may take.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);

// Logs and metrics

/// Requests beyond this rate are counted and not logged, so that an outage cannot fill the disk.
pub const LOG_LINES_PER_SECOND_MAX: u32 = 100;

/// How many connections the metrics port keeps. They are counted apart from clients, so that an
/// overloaded proxy can still be scraped.
pub const SCRAPERS_MAX: usize = 16;

/// The longest request for metrics. It is below [`SPOOL_MEMORY_BYTES_MAX`], so it needs no file.
pub const SCRAPE_BYTES_MAX: u64 = 8 << 10;

// `cordon watch`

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
