//! Every timeout and limit of the operator's commands, each with its reason.
//!
//! Waits for a reply are multiples of the *reply timeout*, which is the fleet's configured round
//! trip plus [`REPLY_SLACK`]. The defaults of command-line options are with the options.

use std::time::Duration;

// Talking to hosts

/// How long a busy host may take to reply, beyond the network's round trip.
pub const REPLY_SLACK: Duration = Duration::from_millis(120);

/// The receive buffer to ask for, so that replies can queue while a page of blocks is verified.
pub const SOCKET_BUFFER_BYTES: usize = 8 << 20;

/// A subcommand remembers this many hosts that speak another wire version, which covers a whole fleet.
pub const OTHER_VERSIONS_MAX: usize = 1 << 16;

/// How often one chunk of a file is requested from a host, since datagrams can be lost.
pub const REQUESTS_PER_CHUNK: usize = 3;

/// A joining host has up to 1 MB of its roster in flight, which is 3 MB/s from the other side of the world.
pub const JOIN_FETCH: cordon_fetch::Limits = cordon_fetch::Limits {
    first_window: 1,
    window_max: 32,
    requests_max: 32,
    margin: Duration::ZERO,
    timeouts_burst: 8,
    timeout_cost: Duration::from_millis(100),
};

/// How often a waiting command asks for the next block. Hosts do not push blocks to operators, so
/// this adds to the latency of every command.
pub const POLL_LOG_EVERY: Duration = Duration::from_millis(15);

/// How many hosts are asked for the same blocks, so that one dead host costs no timeout.
pub const PULL_SOURCES: usize = 2;

/// How many are asked after a timeout, to get past dead and lying hosts quickly.
pub const PULL_SOURCES_AFTER_FAILURE: usize = 16;

/// Fewer new blocks than this are quicker to fetch again than to save in the cache.
pub const CACHE_AFTER_BLOCKS: usize = 16;

// Catching up

/// After this many rounds of recovery queries without a quorum's replies, a catch-up ends with
/// the log that it has. An operator must be able to look at a fleet whose committee is down.
pub const QUERY_ROUNDS_MAX: u32 = 8;

/// How long a subcommand that only reads repeats a catch-up that reaches no quorum. It then shows
/// what it has, and fails. This outlasts a handover, or a member's restart.
pub const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// Each round also asks this many random hosts, in case the known members are all gone.
pub const RANDOM_HOSTS_PER_ROUND: usize = 16;

/// Each round sends a discovery query to this many seeds, and to as many addresses that seeds have
/// given, in case every host in the operator's copy of the log is gone.
pub const DISCOVERIES_PER_ROUND: usize = 12;

// Surveys, which ask many hosts the same question

/// A survey reads replies after each burst of this many queries, so that the replies do not
/// overflow the socket's buffer.
pub const SURVEY_BURST_HOSTS: usize = 128;

/// The pause between bursts. It spreads a survey of 40,000 hosts over about a third of a second.
pub const SURVEY_BURST_GAP: Duration = Duration::from_millis(1);

/// The next burst also waits until no new reply has come for this long, so a slow machine sends no faster than it reads.
pub const SURVEY_REPLY_GAP: Duration = Duration::from_micros(50);

/// Silent hosts are asked again after this long at most. Only the last pass must wait for the farthest.
pub const SURVEY_PASS_GAP: Duration = Duration::from_millis(200);

/// A survey of this many hosts takes a quarter of a second of one core, and so uses several.
pub const SURVEY_LANES_FROM: usize = 4096;

/// The cache of link keys is written again once it lacks this many, which take 30 ms of one core to derive.
pub const CACHE_AFTER_KEYS: usize = 1024;

/// This many lanes fill a link of 1 Gbit/s.
pub const SURVEY_LANES_MAX: usize = 32;

/// How often `cordon status` asks a silent host. This is the highest count, because one silent host
/// makes the whole fleet unhealthy.
pub const STATUS_PASSES: u32 = 4;

/// How often a silent host is asked when its silence changes what a command reports.
pub const THOROUGH_PASSES: u32 = 3;

/// How often a silent host is asked when other hosts, or the next survey, can make up for it.
pub const QUICK_PASSES: u32 = 2;

/// In how many polls a running host is asked for the same page of counts. A host of 0.2.0 never answers.
pub const UNANSWERED_TALLY_POLLS_MAX: u32 = 5;

/// How many random hosts, and how many archivists, are asked when they installed a block. A few
/// wrong answers among them do not move the lower quartile.
pub const BLOCK_TIME_HOSTS: usize = 12;

/// How many members are asked as well, in case most of the fleet is down.
pub const BLOCK_TIME_MEMBERS: usize = 4;

// Fetching evidence

/// How many candidates a sweep has in flight, so that an audit does not pay a round trip for each.
pub const SWEEP_CANDIDATES: usize = 32;

/// The most holders that a sweep asks for one candidate at once. Each may send the whole input.
pub const SWEEP_HOLDERS_MAX: usize = 8;

/// How often a sweep asks each holder before it gives up, since datagrams can be lost.
pub const SWEEP_REQUESTS_PER_HOLDER: usize = 3;

/// Retries have at most half as many candidates in flight as failed in the sweep, and try silent holders one by one.
pub const RETRY_FETCH: cordon_fetch::Limits = cordon_fetch::Limits {
    first_window: 1,
    window_max: 16,
    requests_max: 16,
    margin: Duration::ZERO,
    timeouts_burst: 1,
    timeout_cost: Duration::from_millis(100),
};

/// Retries end when no candidate has arrived for this long. It outlasts a pause of some seconds.
pub const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

/// A long reply is on its way until none of it has come for this long.
pub const LONG_REPLY_GAP: Duration = Duration::from_secs(2);

/// A survey waits this long in all for such replies, which is enough for 31 of the largest at 20 Mbit/s.
pub const LONG_REPLIES_TIMEOUT: Duration = Duration::from_secs(60);

/// How many signatures' inputs are requested from every member at once. With 31 members and inputs of
/// 64 KiB, the replies about fill the socket's buffer.
pub const COPIES_AT_ONCE: usize = 4;

/// How many hosts an upgrade asks to send a capture for one trimmed input, or for one bug. Their answers take 64 MiB at most.
pub const ORIGINALS_MAX: usize = 16;

/// The time that a host has to send one of them, which is 4 MiB at about 30 Mbit/s.
pub const ORIGINAL_TRANSFER_TIME: Duration = Duration::from_secs(1);

/// How many random hosts, besides the members, may be asked for a module. Every host should have
/// it.
pub const MODULE_SOURCES: usize = 32;

// Founding and joining

/// How long `cordon init` stays after it has sent every file. It exceeds [`REQUESTS_PER_CHUNK`]
/// times [`JOIN_CHUNK_TIMEOUT`], so that a host can ask again for a lost last chunk.
pub const FOUNDING_LINGER: Duration = Duration::from_millis(2500);

/// How long `cordon init` waits for a silent founding host to fetch its files. A host that takes
/// longer can finish with an ordinary token.
pub const FOUNDING_TIMEOUT: Duration = Duration::from_secs(60);

/// The default `--timeout` of `cordon join`. It allows several attempts of
/// [`JOIN_CATCH_UP_TIMEOUT`].
pub const JOIN_TIMEOUT: Duration = Duration::from_secs(2 * 60);

/// The default `--timeout` for a founding host, which waits until a person has started all the
/// others.
pub const FOUNDING_JOIN_TIMEOUT: Duration = Duration::from_secs(30 * 60);

/// A longer `--timeout` is cut to this, so that adding it to the clock cannot overflow.
pub const JOIN_TIMEOUT_MAX: Duration = Duration::from_secs(86_400);

/// A joining host that has not found its enrolment in the log after this long asks other peers.
pub const JOIN_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a joining host waits for a chunk. It does not know the fleet's round trip yet, so this
/// is long enough for any link on land.
pub const JOIN_CHUNK_TIMEOUT: Duration = Duration::from_millis(700);

/// The most that a joining host downloads as a roster. It is enough for a million founding hosts.
pub const ROSTER_BYTES_MAX: usize = 256 << 20;

/// Each round of a join asks this many of the token's addresses, and as many that replies have
/// given. Two matching replies are enough to go on.
pub const JOIN_HOSTS_PER_ROUND: usize = 2;

/// How many other founders a founder asks whether the fleet is running, besides the peers that it has saved.
pub const FOUNDER_CHECK_HOSTS: usize = 64;
/// Before a move, the old address is given this long to answer each of a few queries.
pub const TWIN_REPLY_TIMEOUT: Duration = Duration::from_millis(400);

/// The length of one round. It is random, so that hosts which boot together do not stay in step.
pub const JOIN_ROUND_MS: std::ops::Range<u64> = 200..300;

/// How often a joining host has a peer forward its request, which costs a datagram to every member.
pub const JOIN_SUBMIT_EVERY: Duration = Duration::from_millis(1500);

/// How long a refusal or a lone acceptance must stand before it is believed. A new token takes a
/// moment to reach every host, and other hosts need time to contradict a liar.
pub const JOIN_SETTLE: Duration = Duration::from_millis(1200);

/// How many hosts' addresses a token holds. Some should outlive it, and it must fit on one line.
pub const TOKEN_ADDRESSES: usize = 12;
/// No more than this is read as a token, which takes under 1 kB with a few seeds.
pub const TOKEN_BYTES_MAX: u64 = 1 << 20;

/// The longest `--expires`, which keeps a token's date far from overflow.
pub const TOKEN_LIFETIME_MAX: Duration = Duration::from_secs(100 * 365 * 86_400);

// Commands

/// How long the last approval of a command lasts, and so how long the command may take to enter the
/// log. It usually takes under a second, so this allows for many failed rounds, and for members'
/// clocks that differ by some seconds.
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a command is still awaited after its expiry, for the votes that were cast just before.
/// A committee that has its quorum ends that vote, one way or the other, in about a second.
pub const EXPIRY_SLACK: Duration = Duration::from_secs(5);

/// How long an approval lasts if the command still needs others, which people must give.
pub const DRAFT_LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// A longer `command_lifetime` is cut to this, which keeps an expiry far from overflow. The setting
/// must be able to exceed the error of any member's clock.
pub const COMMAND_LIFETIME_MAX: Duration = TOKEN_LIFETIME_MAX;

/// How often a command is made again because another operator's came first.
pub const COMMAND_ATTEMPTS_MAX: usize = 64;

/// An enrolment streams its module to this many members at first, and to one more after each such time.
pub const FIRST_STREAMS: usize = 4;
pub const FURTHER_STREAM_EVERY: Duration = Duration::from_millis(500);

/// As [`COMMAND_TIMEOUT`], for an enrolment, whose module the members fetch and compile first.
pub const ENROL_TIMEOUT: Duration = Duration::from_secs(180);

/// How long a revocation waits for a confirmed signature to enter the log, which usually takes a
/// third of a second.
pub const ORDERING_TIMEOUT: Duration = Duration::from_secs(60);

/// How long a host's removal waits for copies to be made, and then for its seat to be filled. By
/// default, that is three times as long as it takes to replace a silent member.
pub const REMOVAL_TIMEOUT: Duration = Duration::from_secs(90);

/// A removal that has waited this long for copies says so, so that it does not seem to hang.
pub const EXPLAIN_WAIT_AFTER: Duration = Duration::from_secs(3);

/// An upgrade that takes longer than this says as often how far it has come.
pub const PROGRESS_EVERY: Duration = Duration::from_secs(2);

/// How long an upgrade, an import or a drill waits without any progress. Their total time grows
/// with the number of hosts and signatures, so it has no limit.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// How many exploits an upgrade or an import has in flight, so that it leaves room for real
/// outbreaks.
pub const HANDOFFS_AT_ONCE: usize = 32;

/// After each of those it rests for this many times the exploit's replay, so that members are mostly idle.
pub const HANDOFF_REST_REPLAYS: u32 = 4;

/// The least rest spreads [`HANDOFFS_AT_ONCE`] over the time between two certificates.
pub const HANDOFF_REST: std::ops::Range<Duration> =
    Duration::from_millis(10)..Duration::from_secs(1);

/// How many ordinary hosts those exploits are spread over, so that few of them get more than one at
/// once.
pub const DETECTORS_SAMPLED: usize = 64;

/// How long a drill waits for its signature to reach every host: five times the promised 2 s.
pub const DRILL_SPREAD_TIMEOUT: Duration = Duration::from_secs(10);

// Monitoring

/// `cordon status --wait` stops waiting for a host that has copied no evidence for this long.
pub const COPYING_STALLED_AFTER: Duration = Duration::from_secs(30);

/// How long `cordon status --wait` waits. Its help promises a minute.
pub const STATUS_WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// How many items of a list are printed for a person. JSON output has them all.
pub const LISTED_MAX: usize = 20;

/// A search for evidence that no host has takes seconds, so it is not repeated for this long.
pub const FAULT_RETRY_AFTER: Duration = Duration::from_secs(60);

/// How many hosts an event's line names, to keep it one line. JSON output has them all.
pub const EVENT_HOSTS_NAMED: usize = 5;

/// How many lines about unconfirmed signatures each host gets in one poll, since a liar can invent any
/// number. The rest wait for later polls.
pub const UNCONFIRMED_EVENTS_MAX: usize = 10;

/// How many such lines one host may have in all. A warning counts any further ones.
pub const POSTPONED_EVENTS_MAX: usize = 1000;

/// When this many signatures are detected and not confirmed, `cordon events` forgets which hosts
/// detected them. It bounds the memory that liars can use up.
pub const UNCONFIRMED_TRACKED_MAX: usize = 4096;

/// How much of the version that a host claims is shown.
pub const VERSION_BYTES_MAX: usize = 32;

/// How many hosts `cordon events` asks for records of attacks at once. The others wait for a later turn.
pub const ATTACKED_HOSTS_PER_POLL: usize = 256;

/// A post takes no further event once it has this much JSON, since receivers limit its size.
pub const WEBHOOK_POST_BYTES: usize = 32 << 10;

/// How many lines of each of two kinds wait for the webhook. Further lines are printed, but never posted.
pub const WEBHOOK_QUEUE_MAX: usize = 10_000;

/// How many lines one post holds, which keeps a chat message readable.
pub const WEBHOOK_LINES_PER_POST: usize = 20;

/// The pause between posts, since Slack accepts one message a second. It doubles after a failure.
pub const WEBHOOK_GAP: Duration = Duration::from_secs(1);

/// The longest such pause, and so the longest that events wait once the webhook is back.
pub const WEBHOOK_GAP_MAX: Duration = Duration::from_secs(60);

/// How long `events` goes on posting once it must end. Kubernetes kills a container 30 s after SIGTERM.
pub const WEBHOOK_FINISH_WITHIN: Duration = Duration::from_secs(25);

/// How long one post may take, so that a webhook which hangs is tried again.
pub const WEBHOOK_TIMEOUT_SECONDS: &str = "10";

/// The dashboard's pause between surveys, which bounds the load that it puts on the fleet.
pub const DASHBOARD_PAUSE: Duration = Duration::from_secs(1);

/// An older snapshot is not shown as live, even if the next survey is still under way.
pub const DASHBOARD_STALE_AFTER: Duration = Duration::from_secs(20);

/// How many hosts, and how many signatures, the page lists. Its search finds the rest.
pub const DASHBOARD_ROWS: usize = 25;

/// How many of the log's last entries the page lists. `cordon log` has the rest.
pub const DASHBOARD_ENTRIES: u64 = 20;

/// How many of the newest outbreaks, and of the newest drills, are timed. Each takes three surveys.
pub const DASHBOARD_TIMED: usize = 5;

/// How many faults one snapshot looks up. Each takes a fetch and a replay, so thousands of
/// signatures are spread over several snapshots.
pub const FAULTS_PER_SNAPSHOT: usize = 256;

/// How many hosts are asked when they enforced a signature, so that the cost does not grow with the
/// fleet.
pub const TIMING_HOSTS: usize = 500;

/// How many snapshots in all time an outbreak while some of those hosts do not reply.
pub const TIMING_ATTEMPTS_MAX: u32 = 3;

/// An approval has a separate expiry for a member whose clock differs by more than this. Members
/// tell the time in whole seconds, so smaller differences are mostly rounding.
pub const CLOCK_ERROR_IGNORED: Duration = Duration::from_secs(3);

/// How near this machine's clock must be to the later of the members' two median clocks, for that to be chosen.
pub const OWN_CLOCK_AGREES_WITHIN: Duration = Duration::from_secs(20);

/// For how many addresses a subcommand remembers what came of asking them.
pub(crate) const ATTEMPTS_MAX: usize = 1024;

/// How many addresses with one outcome an error names.
pub(crate) const ATTEMPTS_NAMED: usize = 4;

/// The module of a retired build stays in the cache for this long after it was saved, as its unpacked files do.
pub const SPENT_MODULE_KEPT: Duration = Duration::from_secs(24 * 3600);
