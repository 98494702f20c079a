//! Every timing and limit of the agent, each with its reason. The protocol's own are in its crates.
//!
//! The limits on queues say what happens to an item that does not fit.

use std::ops::Range;
use std::time::Duration;

// The engine.

/// A member reads this many datagrams from each socket in a turn. A datagram from a new sender can
/// cost 100 µs, so a flood on the main socket delays the next votes by at most 1.6 ms.
pub const DATAGRAMS_PER_MEMBER_TURN: usize = 16;

/// It drops at most this many stale ones from each, which is more than a socket holds.
pub const STALE_DATAGRAMS_PER_TURN: usize = 1 << 15;

/// Any other host has one socket and no votes to delay, so it reads more. It thereby learns which
/// neighbours already have a new block before it forwards that block.
pub const DATAGRAMS_PER_ORDINARY_TURN: usize = 64;

/// Its timers wait until it has read its socket, since what is there may end their work. They wait for this many
/// turns at most, which a flood stretches to about 20 ms. A new certificate waits only for the end of its turn.
pub const TURNS_BEFORE_TICK_MAX: usize = 32;

/// The protocol is told when the wall clock jumps by more than this. Smaller differences are drift
/// or scheduling delay, and do not matter to the expiry of tokens.
pub const CLOCK_JUMP_MIN: Duration = Duration::from_millis(250);

/// How often the engine shows systemd that it is alive, in each `WatchdogSec`. All but one may be late.
pub const SIGNS_OF_LIFE_PER_WATCHDOG_PERIOD: u32 = 4;

/// Each level of urgency lowers the engine's niceness by this much, which triples its share of a contested core.
/// The agent lowers its own by as much at its start, so a member's is lowered by 20 in all.
pub const NICENESS_PER_URGENCY: i32 = 5;

/// An engine is light while it uses one part in this many of a core, or this much more in a burst. That covers
/// pulses and the certificates of thirty bugs, and 83 such engines take well under half of a core.
pub const LIGHT_ENGINE_ONE_IN: u32 = 200;
pub const LIGHT_ENGINE_BURST: Duration = Duration::from_millis(10);

/// A lone signature's block reaches a host within this time of the signature, even on the far side of the world.
pub const FOLLOW_UPS_TAKE: Duration = Duration::from_millis(1500);

/// A page of blocks is checked at a niceness this much higher than usual. Each checked page makes more
/// work for the engines of a machine, so this keeps their queue for a core short, and a new certificate
/// does not wait behind a catch-up. The check still gets a twenty-fourth of a core beside a busy server.
/// At 7 the engines waited 2.5 s for a core, and at 19 one now and then waited as long for a lock
/// (`journal/decisions/cumulative-certificates.md`).
pub const PAGE_NICENESS_INCREASE: i32 = 14;

/// From this many hosts, a restart of the fleet costs each member a tenth of a core or more.
pub const REAL_TIME_HOSTS_MIN: usize = 8000;

/// A catch-up waits this long in all for checks at that niceness. The rest of its 5 s is at the usual one.
pub const LOW_PRIORITY_CHECKS_MAX: Duration = Duration::from_secs(1);

/// The thread that checks pages ends when it has been given none for this long, which is the time that a
/// whole catch-up may take.
pub const PAGE_CHECKER_IDLE_MAX: Duration = Duration::from_secs(5);

/// The allocator keeps this much freed memory at the top of each heap, and serves smaller blocks from the
/// heap. It is twice what the check of a page's certificates needs.
#[cfg(target_env = "gnu")]
pub const FREED_BYTES_KEPT: i32 = 2 << 20;

// Writing the store.

/// Records that need no sync are written this long after they are appended. Peers can supply them
/// again, and by then the outbreak, which has a deadline of 1 s, is over.
pub const FLUSH_DELAY: Duration = Duration::from_secs(2);

/// The pause between two trials of sandboxes that may not start. It doubles while they fail.
pub const SANDBOX_TRIAL_PAUSE: Duration = Duration::from_secs(1);
pub const SANDBOX_TRIAL_PAUSE_MAX: Duration = Duration::from_secs(16);

/// How many workers may write to the key folder at once. A disk that hangs must leave the others for replays.
pub const KEY_WRITERS_MAX: usize = WORKERS_MAX / 2;

/// A write to the key folder that has failed is tried again after this long.
pub const KEY_WRITE_RETRY: Duration = Duration::from_secs(1);

/// A delayed flush starts up to this much sooner if the engine is awake. A pulse wakes it that often, so no timer has to.
pub const FLUSH_EARLY: Duration = Duration::from_millis(500);

/// Each write checks that the store's file is still in its place. A host that writes nothing checks this often, which
/// is seldom because each check wakes a thread.
pub const STORE_CHECK_EVERY: Duration = Duration::from_secs(5);
/// An operator's message brings that check forward, so that a host without a store does not go on telling
/// `cordon status` that all is well. Such checks are at least this far apart.
pub const STORE_CHECK_GAP_MIN: Duration = Duration::from_millis(100);

/// How long the engine waits for a read before it goes on without the result.
pub const READ_WAIT_MAX: Duration = Duration::from_millis(50);
/// While this many reads are late, peers' requests for stored data are dropped. They ask again, or ask another host.
pub const LATE_READS_MAX: usize = 64;

/// Each host adds a random part of this to its delays, so that a fleet does not write all at once.
pub const FLUSH_JITTER: Duration = Duration::from_secs(1);

/// A buffer larger than this is written without delay, which keeps a catch-up's memory small.
pub const DELAYED_BYTES_MAX: usize = 512 << 10;

/// After a power cut, every host fetches at once whatever it had not synced. A host therefore syncs
/// unasked when it would have more than one page of blocks to fetch.
pub const UNSYNCED_BYTES_MAX: usize = cordon_ledger::PAGE_BYTES_MAX;

/// That sync waits until nothing has been appended for this long. While the log is growing, it
/// would compete with the syncs of any member that shares the disk.
pub const SYNC_AFTER_QUIET: Duration = Duration::from_secs(3);

/// A failed flush is retried after at least this long, so that a full disk causes no busy loop.
pub const FLUSH_RETRY: Duration = Duration::from_millis(250);

/// Each retry copies everything that is unwritten, so it waits 1 ms longer for this many bytes.
pub const FLUSH_RETRY_BYTES_PER_MS: usize = 32 << 10;

/// This bounds the memory that a failing disk can take up. Beyond it, all records but blocks are
/// dropped, and the host cannot vote again until it is restarted.
pub const UNFLUSHED_BYTES_MAX: usize = 128 << 20;

// The network.

/// Each socket asks for buffers of this size, to absorb bursts. The system uses the memory only while
/// datagrams are queued. `packaging/sysctl.conf` permits that.
pub const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// A member asks for this much to receive on its main socket, which holds 14,000 full datagrams. A backlog of 100,000
/// reports is 9,000 at once. Those that then wait too long are dropped unread, the oldest first.
pub const MEMBER_RECEIVE_BYTES: usize = 16 << 20;

/// This many messages, of this size in all, may wait for a note on their sender's clock to be saved. That
/// covers a write of 20 ms on a member that gets 50,000 messages a second. Further ones are dropped.
pub const HELD_MESSAGES_MAX: usize = 1024;
pub const HELD_BYTES_MAX: usize = 3 * cordon_link::MESSAGE_BYTES_MAX;

/// A failed send is logged at most this often, and so is a peer that speaks another wire version.
pub const NETWORK_WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// An ordinary host caches this many link keys, which covers the committee, its gossip neighbours
/// and the witnesses that it deals with.
pub const LINK_KEYS_CACHED: usize = 384;

/// Any host may send a candidate to a member, so a member has room for a whole fleet. Each key takes about 300 bytes.
pub const LINK_KEYS_CACHED_BY_MEMBER: usize = 1 << 20;

/// A datagram from a sender whose key is not cached costs 50 µs before it can be authenticated, and
/// a flood of them would delay the next block. An ordinary host accepts one in this long on
/// average, which is a tenth of a core, and drops the rest.
pub const UNCACHED_SENDER_INTERVAL: Duration = Duration::from_micros(500);

/// That limit allows a burst of 500 datagrams, so that an aggregator can hear from the many
/// detectors of a datacenter at once.
pub const UNCACHED_SENDER_BURST: Duration = Duration::from_millis(250);

/// A message of up to this many bytes, such as a vote or a certificate, is sent at once. A longer
/// one joins the bulk queue, so that it cannot hold up the engine's other work.
pub const IMMEDIATE_BYTES_MAX: usize = 11 << 10;

/// The engine sends this many frames of the bulk queue, about 34 KB, before it reads again.
pub const BULK_FRAMES_PER_TURN: usize = 29;

/// The bulk queue holds this many bytes, about 90 MB on the wire, or one message for all its
/// recipients if that is more. A message that does not fit is dropped, as if the network had lost
/// it.
pub const BULK_BYTES_MAX: usize = 76 << 20;

/// A member that has waited this long for a proof has asked other members for it too.
pub const PROOF_STALE_AFTER: Duration = Duration::from_millis(100);

/// This many datagrams, about 5 MB, may wait for room in the send buffer. Further ones are dropped.
pub const DEFERRED_DATAGRAMS_MAX: usize = 4096;

/// Those datagrams are tried again after this long, because the engine polls only for reading.
pub const DEFERRED_RETRY: Duration = Duration::from_millis(1);

/// An incomplete fragmented message is kept for at least this long, far longer than its shards take
/// to arrive. The sweep needs no timer, because a pulse or a poll wakes the engine every second.
pub const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

// Deriving link keys in advance.

/// Eight keys take under 1 ms, which is the most that they delay the engine's next turn.
pub const PREFETCH_KEYS_PER_TURN: usize = 8;

/// At most this many requested peers wait for their keys. The oldest requests are dropped, and
/// those keys are derived when they are first used.
pub const PREFETCH_REQUESTED_MAX: usize = 512;

/// The protocol requests keys at a handover. Deriving starts after a random delay in this range, so
/// that the handover's block reaches every host first.
pub const PREFETCH_DELAY_MS: Range<u64> = 100..600;

/// Requested keys are derived in batches this far apart, which takes under 1% of a core.
pub const PREFETCH_REQUESTED_INTERVAL: Duration = Duration::from_millis(100);

/// A member derives the whole roster's keys in batches this far apart. That takes a tenth of a
/// core, and covers 40,000 hosts in 40 s.
pub const PREFETCH_ROSTER_INTERVAL: Duration = Duration::from_millis(8);

// Discovery, and answering operators.

/// Anyone can send a discovery query. A host answers one in this long on average, which takes at
/// most a tenth of a core, and drops the rest.
pub const DISCOVERY_QUERY_INTERVAL: Duration = Duration::from_millis(1);

/// That limit allows a burst of 1,000 queries, for many hosts that join at once.
pub const DISCOVERY_QUERY_BURST: Duration = Duration::from_secs(1);

/// Each search asks this many saved addresses and as many learned ones, so that a few dead hosts do
/// not waste the search.
pub const SEARCH_ADDRESSES: usize = 4;

/// A host is answered at a new address only once nothing has come from the log's for this long. That is
/// several of a member's heartbeats.
pub const ROAMING_AFTER: Duration = Duration::from_secs(3);

/// A challenge to such an address is repeated after this long, which is over a round trip.
pub const ROAMING_CHALLENGE_INTERVAL: Duration = Duration::from_millis(500);

/// A host that sends from another port is challenged there once it has missed this many challenges at the log's.
pub const LOGGED_PORT_CHALLENGES: u32 = 3;

/// After an echo from the log's port, it is not challenged for this long.
pub const LOGGED_PORT_TRUSTED_FOR: Duration = Duration::from_secs(10);

/// The count of those challenges is kept for this long, which is over any pause of a host that waits for an answer.
pub const LOGGED_PORT_REMEMBERED_FOR: Duration = Duration::from_secs(30);

/// A host that has lost the log's address greets this many hosts in each sweep.
pub const ROAMING_GREETINGS: usize = 16;

/// It asks this many which others are away. If it has a seat, it also asks as many members and former members.
pub const ROAMING_INFORMANTS: usize = 4;

/// A host with no log repeats its first search after this long, about one round trip. The wait then
/// doubles each time.
pub const SEARCH_INTERVAL_MIN: Duration = Duration::from_millis(125);

/// The wait stops doubling here, so that an isolated host notices a repaired network quickly.
pub const SEARCH_INTERVAL_MAX: Duration = Duration::from_secs(1);

/// A searching host resolves its seeds' names this often, to follow changes without loading DNS.
pub const SEED_LOOKUP_INTERVAL: Duration = Duration::from_secs(10);

/// The `peers` file has this many addresses. Any one live host among them leads to the fleet.
pub const SAVED_PEERS: usize = 32;

/// An address that has not echoed a challenge is sent at most this multiple of the bytes that came
/// from it (RFC 9000, section 8).
pub const AMPLIFICATION_MAX: usize = 3;

/// This many frames may wait for an operator's echo, which is enough for a page of blocks. Further
/// ones are dropped, and the operator asks again.
pub const OPERATOR_FRAMES_HELD_MAX: usize = 78;

/// This many operators' addresses are remembered as validated. An older one is challenged again.
pub const VALIDATED_ADDRESSES_MAX: usize = 16;

// Checking seals.

/// A catch-up is checked on one thread until it has had this many seals, which is 200 certificates
/// of 21. For a shorter one, threads cost the host more than they save.
pub const SEALS_BEFORE_THREADS: usize = 4200;

/// Large checks that are further apart than this are counted as different catch-ups.
pub const CATCH_UP_GAP: Duration = Duration::from_secs(5);

/// One batch covers a page of blocks. The work for each member's key is done once in each batch, so
/// large batches are cheaper.
pub const SEALS_PER_BATCH: usize = 1024;

/// A thread gets at least this many seals, so that its share repays starting it.
pub const SEALS_PER_THREAD_MIN: usize = 240;

/// A check uses at most this many threads, to leave the other cores to the guarded server.
pub const VERIFIER_THREADS_MAX: usize = 4;

// The API.

/// The API serves this many connections, or fewer if the process may open fewer than 1,024
/// descriptors. Further clients wait in the kernel's queue.
pub const API_CONNECTIONS_MAX: usize = 768;

/// The API leaves this many descriptors for the members' sockets, the metrics port and the agent's
/// files. Under a limit so low that little else would remain, it leaves three quarters instead.
pub const DESCRIPTORS_RESERVED: usize = 256;

/// This many thirds of the API's connections may be kept alive. Further ones are closed after one
/// request, and the response says so. Idle connection pools therefore cannot lock out a new client.
/// Closing idle connections instead would race with clients that are about to use them.
pub const KEEP_ALIVE_THIRDS: usize = 2;

/// Such a connection is closed after this long if the API is full, so that a stalled client frees its
/// slot.
pub const SINGLE_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// A listener pauses for this long when `accept` fails, so that a lack of descriptors causes no
/// busy loop.
pub const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Another API thread starts when each has this many connections. A client opens one connection
/// for each request in flight, so this many means that requests are queueing.
pub const CONNECTIONS_PER_API_THREAD: usize = 8;

/// Unless `api_threads` is set, the guard uses half of the cores, up to this many, and leaves the
/// rest to the guarded server.
pub const API_THREADS_MAX_DEFAULT: usize = 4;

/// The agent's pool has at most this many workers. Further blocking jobs wait for one.
pub const WORKERS_MAX: usize = 16;

/// The same for the pool of the lanes, in case `api_threads` is huge.
pub const REPLAY_WORKERS_MAX: usize = 512;

/// An idle worker ends after this long, so that an idle agent soon has only four threads again.
pub const WORKER_KEEP_ALIVE: Duration = Duration::from_secs(2);

/// A larger body is replayed in a lane of its own, because it could hold up small ones for seconds.
pub const SMALL_BODY_BYTES_MAX: usize = 256 << 10;

/// This many large checks are replayed at once.
pub const LARGE_BODIES_MAX: usize = 4;

/// Large checks may take this much memory, and reserve as much again. So may the large detections that are being read.
/// A further body waits in its socket for [`CHECK_QUEUE_TIMEOUT`], and is then answered as busy.
pub const LARGE_BODIES_BYTES_MAX: usize = LARGE_BODIES_MAX * cordon_sandbox::REQUEST_BYTES_MAX;

/// A client that sends nothing of a large body for this long is refused once another needs its memory or its connection.
pub const LARGE_BODY_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A page of `/v1/log` ends with the block that brings it to this many entries, which bounds the
/// time for which one call occupies an API thread.
pub const LOG_PAGE_ENTRIES: usize = 500;

// The guard and detections.

/// A check waits this long for a worker, and is then answered as unchecked. This bounds the
/// backlog that costly requests can leave.
pub const CHECK_QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

/// While the API is full, a check whose connection closes after it waits only this long, for a worker or
/// for its client. Those connections then let in 5,000 clients a second.
pub const CROWDED_QUEUE_TIMEOUT: Duration = Duration::from_millis(50);

/// This many clients may be slower than that to send their requests. Further ones are disconnected.
pub const STALLED_CLIENTS_MAX: usize = 4;

/// A request is held for at most the deadline for confirming a signature. A committee that takes
/// longer probably has no quorum, and the request is answered as unchecked.
pub const HOLD_TIMEOUT: Duration = Duration::from_secs(1);

/// Checks wait for a build until this long after the first that needed it. Later ones get 503 at once.
pub const BUILD_AWAITED_FOR: Duration = Duration::from_secs(3);

/// An answer that shows a signature as lifted waits this long at most for the lift to be synced. It is
/// half of the time within which a host must obey a revocation.
pub const LIFT_SYNC_TIMEOUT: Duration = Duration::from_secs(1);

/// Each held request occupies a connection, so held requests may take only a third of
/// [`API_CONNECTIONS_MAX`]. A further one is not reported, and is answered as unchecked.
pub const HELD_REQUESTS_MAX: usize = 256;

/// The guard can check a larger input, but a candidate must fit in one message with its reports.
pub const REPORTABLE_BYTES_MAX: usize = cordon_ledger::INPUT_BYTES_MAX;
const _: () = assert!(REPORTABLE_BYTES_MAX == cordon_sandbox::EVIDENCE_BYTES_MAX);
const _: () = assert!(cordon_host::Message::BYTES_MAX <= cordon_link::MESSAGE_BYTES_MAX);

/// The guard remembers the replays of this many attacks, each until the end of its second.
pub const REPEATED_ATTACKS_MAX: usize = 8;

/// How many inner parts of an accepted input are tried on a build for which the whole is too long.
pub const FITTING_PARTS_MAX: usize = 64;
/// How many cuts are tried before those parts. Each halving of the input takes about two for each piece of the exploit.
pub const FITTING_CUTS_MAX: usize = 256;

/// Trimming starts no replay after this long, which leaves most of the deadline for confirmation.
pub const TRIM_FOR: Duration = Duration::from_millis(250);

/// This many detections may wait for their first replay. A further one is answered as busy.
pub const DETECTIONS_WAITING_MAX: usize = 64;

/// This many bytes of replayed detections may wait for the engine, each counting as at least
/// [`cordon_ledger::TRIMMED_BYTES`]. A further one is answered as busy, or is not reported if it is the guard's.
pub const POSTED_DETECTION_BYTES_MAX: usize = 256 << 20;

/// A detection is answered once it is confirmed, or has waited 4 s and is synced. If that takes
/// longer than this, the detector is told that the host is busy, and keeps its input.
pub const DETECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// The same limit on the whole call, with the wait for the sandbox and the replay. An input gets as long again for
/// each so many bytes, or one that uses all of its budget could never be called harmless.
pub const DETECTION_CALL_MAX: Duration = Duration::from_secs(9);
pub const BYTES_PER_DETECTION_CALL: usize = 512 << 10;

/// This many sampled requests may be in memory to be tried as detections in order.
pub const SAMPLED_REQUESTS_MAX: usize = 256;

/// The memory for the rest of a burst of samples. Further ones are skipped.
pub const SAMPLE_BACKLOG_BYTES_MAX: usize = 16 << 20;

/// What a waiting sample counts for, besides its request.
pub const SAMPLE_OVERHEAD_BYTES: usize = 2048;

/// A file that must survive a kill is rewritten no more often than this.
pub const LATEST_PAUSE_MIN: Duration = Duration::from_millis(10);

/// The pause is also this many times as long as the last write took, up to the longest.
pub const LATEST_PAUSE_FACTOR: u32 = 20;
pub const LATEST_PAUSE_MAX: Duration = Duration::from_secs(1);

// Streaming builds.

/// A host streams to this many members and nominees at once, and to as many other hosts. Each takes a thread.
pub const STREAMS_OUT_MAX: usize = 4;
pub const STREAMS_TO_ONE_PEER_MAX: usize = 2;

/// It streams one build to one peer this often within this time. Once it counts this many such pairs, it refuses ordinary hosts.
pub const STREAM_REPEATS_MAX: u32 = 3;
pub const STREAM_COUNTS_KEPT: Duration = Duration::from_secs(600);
pub const STREAM_COUNTS_MAX: usize = 1024;

/// It receives this many at once, which leaves room for those that are being taken over.
pub const STREAMS_IN_MAX: usize = 12;

/// A holder may dial within this time. With this many tickets out, the oldest is dropped.
pub const TICKET_LASTS: Duration = Duration::from_secs(3);
pub const TICKETS_MAX: usize = 32;

/// A stream tells the engine this often how far it has come.
pub const STREAM_PROGRESS_EVERY: Duration = Duration::from_millis(50);

/// The part of a build that has arrived waits this long for another stream.
pub const ARRIVAL_KEPT: Duration = Duration::from_secs(300);

// Keeping sandboxes warm.

/// The memory and the process ids for an ordinary host's warm sandboxes, unless `agent.toml` sets others. Five
/// servers with 64 MB of heap fit, or a hundred harnesses.
pub const WARM_BYTES: u64 = 384 << 20;
pub const WARM_THREADS: u64 = 256;

/// The same for a member, which replays every exploit. systemd gives a unit 4,915 process ids on a small machine.
pub const MEMBER_WARM_BYTES: u64 = 7 << 30;
pub const MEMBER_WARM_THREADS: u64 = 2048;

/// A loaded build takes this many descriptors. Its namespaces and its running program take this many more.
pub const DESCRIPTORS_PER_BUILD: u64 = 3;
pub const DESCRIPTORS_PER_NAMESPACES: u64 = 5;
pub const DESCRIPTORS_PER_PROGRAM: u64 = 4;
/// The rewinders that a detector keeps ready take up to this many more.
pub const DESCRIPTORS_PER_SEARCH: u64 = 16;

/// What a sandbox's namespaces are taken to cost in the kernel's memory.
pub const NAMESPACES_BYTES: u64 = 512 << 10;

/// A program that takes more processor time than this to start would make its witnesses late, so it gets room first.
pub const SLOW_START_UP: Duration = Duration::from_millis(200);

/// On a busy machine, chores in the background take this share of the cores. No rest between two is longer than this.
pub const WARMING_SHARE: f64 = 0.05;
pub const WARMING_REST_MAX: Duration = Duration::from_secs(10);

/// An agent that is told to stop goes on working for at most this long, while it ends its sandboxes within that share.
pub const WIND_DOWN_MAX: Duration = Duration::from_secs(20);

/// A machine with this many cores starts two sandboxes at a time in the background, and a smaller one starts one.
pub const CORES_FOR_TWO_WARMERS: usize = 16;

/// Each build's file and its unpacked copy are hashed this often, to find a disk's damage. Builds take turns, with at
/// least this pause between two.
pub const SCRUB_EVERY: Duration = Duration::from_secs(3600);
pub const SCRUB_PAUSE: Duration = Duration::from_secs(60);

/// A new build's sandbox runs for this long in any case, in which its budget decides whether it stays.
pub const NEW_BUILD_STAYS: Duration = Duration::from_secs(2);

/// A sandbox that a detector's notice has started waits this long for its replay, which is longer than most searches.
pub const STANDBY_FOR: Duration = Duration::from_secs(30);

/// Such a start is charged this many times its processor time, and at least this much. Liars therefore get a
/// twentieth of a core, and keep six sandboxes running. A start-up of over a second is charged as one.
pub const STANDBY_COST_FACTOR: u32 = 20;
pub const STANDBY_COST_MIN: Duration = Duration::from_secs(5);

/// A witness allows a burst of about four, and a member one of twenty that take half a second each. Further notices are ignored.
pub const STANDBY_BURST: Duration = Duration::from_secs(20);
pub const MEMBER_STANDBY_BURST: Duration = Duration::from_secs(200);

/// In a fleet with no more builds than this, members are taken to have them all warm, and get no notice.
pub const BUILDS_ALWAYS_WARM_ON_MEMBERS: usize = 16;

/// A module's file is deleted once it has been of no use for this long. By then the log has any signature that was
/// on its way when the build was retired, and any enrolment that a member has vetted.
pub const OLD_MODULE_KEPT: Duration = Duration::from_secs(600);
pub const OLD_MODULES_SWEPT_EVERY: Duration = Duration::from_secs(120);

/// A service counts as this host's own until it has had no server and no caller for this long. That is long enough
/// for a weekly job. The date of its last use is saved this often, in a file of no more than this size.
pub const USE_LASTS: Duration = Duration::from_secs(10 * 24 * 3600);
pub const USE_NOTED_EVERY: Duration = Duration::from_secs(24 * 3600);
pub const USED_SERVICES_BYTES_MAX: u64 = 4 << 20;

// Monitoring.

/// While nothing reads standard error, this many bytes of log lines may wait. Further lines are
/// dropped and counted.
pub const LOG_BACKLOG_BYTES_MAX: usize = 1 << 20;

/// An event's log line is written this long after it. Events that come meanwhile can share the line.
pub const EVENT_LINE_DELAY: Duration = Duration::from_secs(1);

/// This many lines may wait. A further event is counted, but gets no line.
pub const EVENT_LINES_WAITING_MAX: usize = 1024;

/// How many earlier agents' counts a host keeps for its operators. The oldest are dropped.
pub const EARLIER_TALLIES_MAX: usize = 8;

/// Once a host counts this many bugs, it counts further faults that no replay reproduces by their site alone.
pub const UNPROVED_TALLIES_MAX: usize = 4096;

/// A longer file of those counts is taken to be damaged.
pub const TALLIES_FILE_BYTES_MAX: u64 = 32 << 20;

/// The times of stages are kept for this many signatures. Only recent outbreaks are of interest, so
/// the oldest are forgotten.
pub const STAGE_TIMES_SIGNATURES_MAX: usize = 512;

/// The metrics port serves this many connections, so that it cannot use up the agent's descriptors.
/// Further ones wait in the kernel's queue.
pub const SCRAPE_CONNECTIONS_MAX: usize = 64;

/// A connection to the metrics port is closed after this long, so that idle ones free their slots.
pub const SCRAPE_TIMEOUT: Duration = Duration::from_secs(3);

/// Reading the metrics locks the protocol, so scrapes within this long share one reading.
pub const SCRAPE_CACHE_LIFETIME: Duration = Duration::from_millis(100);

// Starting.

/// A new agent waits this long for a killed one to release the store and the port. A process that
/// holds them for longer is taken to be alive.
pub const PREVIOUS_AGENT_TIMEOUT: Duration = Duration::from_secs(2);

/// It tries again this often, so that the wait adds little to a restart.
pub const PREVIOUS_AGENT_RETRY: Duration = Duration::from_millis(10);

// Renewing keys

/// How many new identities may wait for the log. The agent sends each datagram under every one, so
/// `cordon keygen host --renew` refuses to add more.
pub const RENEWALS_MAX: usize = 3;

/// How long a host is ready, with its new identity in its log, before it erases the old one. That is
/// twice the time in which any other host catches up, and so learns of the new one.
pub const OLD_IDENTITY_KEPT: Duration = Duration::from_secs(10);

/// How often `cordon join` asks a running agent whether its log has a move.
pub const OWN_STATUS_INTERVAL: Duration = Duration::from_millis(50);

/// How long it waits for each answer. An agent that is starting answers once it has read its store.
pub const OWN_STATUS_TIMEOUT: Duration = Duration::from_secs(30);
