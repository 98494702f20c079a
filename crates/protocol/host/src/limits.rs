//! Every timing and limit of a host's own parts, each with its reason.
//!
//! The timings decide how soon a host makes progress. Within f faults, safety depends on none of
//! them. A wait that is called a *margin* is added to the fleet's longest round trip.

use std::ops::RangeInclusive;

use cordon_fetch::Limits;
use cordon_ledger::Time;

// Messages and the disk.

/// The size of a message that carries no captured input. It leaves room for the largest committee's longest
/// certificate of confirmation, with all the vouchers that one can carry.
pub const LISTS_BYTES_MAX: usize = 896 << 10;
/// A module or the roster travels in chunks of this size.
pub const CHUNK_BYTES: usize = cordon_ledger::MODULE_CHUNK_BYTES;
/// With this many syncs unanswered the disk is stuck, and detectors are told that the host is busy.
pub const SYNCS_MAX: usize = 1024;
/// Up to this many blocks are checked at once on the host's own thread, because so few are probably
/// new and must be passed on quickly. The shell checks longer pages on another thread.
pub const BLOCKS_CHECKED_INLINE_MAX: usize = 4;
/// A restart keeps the write-ahead records of this many heights, which bounds its memory when the
/// log on the disk has a gap. A member never leaves more heights than this unsynced.
pub const WAL_HEIGHTS_MAX: usize = 16;

// Health.

/// A healthy log takes well under a second to order an entry, so this long a wait is a stall.
pub const STALLED_AFTER: Time = Time::from_secs(5);

// Detections.

/// Lag is reported in whole steps, so that of a machine with cores to spare is zero. One stall counts as this
/// long at most, and fades by one part in this many of the time that passes, so it is forgotten within a second.
pub const LAG_STEP_MS: u64 = 5;
pub const LAG_OF_ONE_STALL: Time = Time::from_millis(50);
pub const LAG_FADES_ONE_IN: u32 = 16;

/// Each further slow turn can multiply the lag by this, up to the limit. What those add halves with this much rest.
pub const LAG_GROWTH: u32 = 4;
pub const LAG_MAX: Time = Time::from_secs(1);
pub const LAG_HALF_LIFE: Time = Time::from_millis(500);

/// A member that has not emptied a queue for a whole deadline drops from it what is older than the second of these.
/// Its senders repeat whatever still matters.
pub const BEHIND_FOR_MAX: Time = Time::from_secs(1);
pub const STALE_AFTER: Time = Time::from_millis(250);

/// How long a detector waits for its bug to be confirmed, before it is told to ask again. This is four
/// times the deadline, so that a fleet which is only slow still answers `Reported`.
pub const CONFIRMATION_WAIT: Time = Time::from_secs(4);

/// How long a notice of removal counts at most, since a command that was given up may have a very long lifetime.
pub const REMOVAL_NOTICE_MAX: Time = Time::from_secs(3600);
/// With this many detectors waiting for a reply, further ones are told that the host is busy.
pub const WAITING_DETECTORS_MAX: usize = 1024;
/// A host keeps this many different inputs for one signature. A further one is not answered as kept.
pub const INPUTS_PER_SIGNATURE_MAX: usize = 8;
/// It keeps a second one only below this many inputs and bytes in all, which is half of intake's limits.
pub const SPARE_ROOM: (usize, usize) = (512, 8 << 20);
/// The pause after an input could not be replayed on another build, and how often it doubles.
pub const FOLLOW_RETRY_AFTER: Time = Time::from_secs(1);
pub const FOLLOW_RETRY_DOUBLINGS: u32 = 4;

// The recovery query.

/// The longest wait between two of a member's calls, beyond a round trip. Members are few and the
/// whole fleet waits for them, so they do not back off.
pub const CALL_WAIT: Time = Time::from_millis(200);
/// The longest wait between two requests for a freshness certificate, beyond two round trips. It
/// is longer than a member's because all 40,000 hosts may be asking at once.
pub const FRESHNESS_WAIT_MAX: Time = Time::from_millis(600);
/// In a large fleet the wait grows by this much for each request that a member would get if every host made the
/// same call. One costs a member about half of this, with the derivation of a key.
pub const ASK_COST: Time = Time::from_micros(300);
/// It grows no further than this, so that four calls fit in the 5 s of a catch-up.
pub const CROWDED_WAIT_MAX: Time = Time::from_millis(1200);
/// While a datacenter has over f seats, members call the hosts of the next draw this often. An answer counts for this long.
pub const BALANCE_CALL_EVERY: Time = Time::from_secs(1);
pub const BALANCE_ANSWER_LASTS: Time = Time::from_millis(2500);
/// A ready host waits this long for a block that it has obeyed and lost, before it asks whether that is gone.
pub const NEXT_BLOCK_WAIT: Time = Time::from_secs(1);
/// After a handover the next call goes out within this time, since the new committee must be asked.
pub const CALL_AFTER_HANDOVER: Time = Time::from_millis(50);
/// A member must hear the others twice, so it may call again without waiting. It does so at most
/// this often between two waits, or liars that claim a restart in each answer would keep it calling.
pub const IMMEDIATE_CALLS_MAX: u32 = 2;
/// How many members a host asks for a freshness certificate, one more with each call. Four calls
/// reach more than f of 31 members, and so reach a correct one.
pub const MEMBERS_PER_CALL: RangeInclusive<u32> = 2..=4;
/// How many hosts a member's first call goes to, besides the members. This is three times
/// [`ORDINARY_ANSWERS_NEEDED`], so one call is enough even if most of them are down.
pub const ORDINARY_PER_CALL: usize = 24;
/// How often [`ORDINARY_PER_CALL`] doubles while answers are missing, up to 24 × 2⁴ = 384 hosts.
pub const CALL_DOUBLINGS_MAX: u32 = 4;
/// How many hosts each call of a survey goes to. Twenty calls reach a fleet of 40,000.
pub const SURVEY_PER_CALL: usize = 2000;
/// How many ordinary hosts must show no longer log before a member votes. They matter only beyond f
/// faults, when any one of them that is up to date exposes a committee that was rolled back.
pub const ORDINARY_ANSWERS_NEEDED: usize = 8;
/// This long after a start, f+1 ordinary hosts are enough if that is fewer, because the fleet is
/// meant to work with no more correct ones than that. None is then needed if f+1 other members are ready.
pub const FEWER_ANSWERS_AFTER: Time = Time::from_secs(2);
/// A survey needs every host's answer for this long. After that two thirds are enough, so that
/// dead hosts cannot stop it.
pub const SURVEY_OF_ALL_FOR: Time = Time::from_secs(3);
/// A disk is old once its last block is two terms and this much old. The margin covers a wrong clock, and
/// spares a host that was away only briefly from depending on ordinary hosts.
pub const DISK_EXPIRES_AFTER: Time = Time::from_secs(24 * 3600);
/// A request for a freshness certificate is remembered for this long, after which it could give no lease.
pub const ASKS_KEPT_FOR: Time = Time::from_secs(5);
/// How long a host that claims a longer log has to deliver it, beyond two round trips.
pub const CLAIM_GRACE: Time = Time::from_millis(300);
/// Claims hold up a start for at most this many grace periods in all. Otherwise a stream of liars
/// could each ask for another.
pub const CLAIM_GRACES_MAX: u32 = 8;

// Freshness certificates.

/// How many callers share one freshness certificate. Their nonces take 2 KB of it.
pub const CALLERS_PER_ROUND: usize = 256;
/// The least time between two rounds of attestations, so that a few callers cost the members few seals.
pub const ATTESTATION_ROUND_EVERY: Time = Time::from_millis(60);
/// The same before a full round. A member thus serves up to 256 / 30 ms = 8,500 callers a second, which is
/// about as many as its core can derive keys for.
pub const FULL_ROUND_EVERY: Time = Time::from_millis(30);
/// This many rounds may be under way, which keeps up that rate across a round trip of 480 ms.
pub const ATTESTATION_ROUNDS_MAX: usize = 16;
/// The margin before members that have not attested are asked again, in case a packet was lost.
pub const ATTESTATION_MARGIN: Time = Time::from_millis(60);

// Membership.

/// How often a nominee repeats its acceptance until the log has it, in case a packet was lost.
pub const ACCEPT_EVERY: Time = Time::from_millis(300);
/// What a request to join is charged to a member's budget. Checking one takes about 200 µs, so such
/// requests get a fifth of a core. The rest are dropped, and the genuine ones are sent again.
pub const JOIN_COST: Time = Time::from_millis(1);
/// The burst of that budget, which is a thousand requests.
pub const JOINS_BURST: Time = Time::from_secs(1);
/// Two members' counts of a term's age that differ by less than this are not worth a message.
pub const TERM_AGE_PRECISION: Time = Time::from_millis(500);
/// A member saves its count at least this often in a term, so a restart loses 3% of a term at most.
pub const TERM_AGE_SAVES: u32 = 32;

// Modules.

/// A host waits for its neighbours to get a module, for up to the time that the members would take to serve the
/// whole fleet at this rate. That is 4 MB/s for each of 31.
pub const MODULE_FLEET_BYTES_PER_US: u64 = 124;
/// It turns to the members after this long without a chunk, at the latest.
pub const MODULE_WAIT_MAX: Time = Time::from_secs(3);
/// Each chunk from a neighbour puts that off by this much, so liars cannot hold a host below 0.5 MB/s.
pub const MODULE_CREDIT_PER_CHUNK: Time = Time::from_millis(64);
/// A host tells its neighbours of its first chunk, and again after this many more, which is 1 MB.
pub const MODULE_EXTENT_EVERY: u32 = 32;
/// They go by that for this long, in case the next such message is lost.
pub const MODULE_EXTENT_LASTS: Time = Time::from_secs(1);
/// A host fetches this many modules at once. One that no holder streams is in memory until it is whole.
pub const MODULE_DOWNLOADS_MAX: usize = 4;
/// A larger module than this counts as several.
pub const MODULE_BYTES_PER_DOWNLOAD: u32 = 64 << 20;
/// It fetches this many heads at once, since those are short, and servers wait for them.
pub const MODULE_HEAD_DOWNLOADS_MAX: usize = 16;
/// A host that needs only a module's head waits this much longer for the witnesses before it asks the members.
pub const MODULE_HEAD_WAIT: Time = Time::from_secs(30);
/// A download that has had no chunk for this long does not count among those.
pub const MODULE_STALLED_AFTER: Time = Time::from_secs(2);
/// A module is streamed if it lacks more chunks than this. Fewer come sooner than a handshake would end.
pub const STREAMED_CHUNKS_MIN: u32 = 8;
/// A holder answers within this time and a round trip.
pub const STREAM_ANSWER_MARGIN: Time = Time::from_millis(100);
/// A stream is trusted for about this long, and each chunk adds this much. Under 4 MB/s, other holders are tried.
pub const STREAM_GRACE: Time = Time::from_secs(1);
pub const STREAM_CREDIT_PER_CHUNK: Time = Time::from_millis(8);
/// A holder whose stream has failed, or has been taken over, is not asked for another for this long.
pub const STREAM_HOLDER_RESTS: Time = Time::from_secs(10);
/// How many of a service's witnesses a host asks for its modules, unless every host is one.
pub const MODULE_WITNESSES_ASKED: usize = 8;
/// A live module is given up once the host has not needed it for this long. Its servers have come back from a restart
/// by then, and a share of witnesses that moves to and fro does not have it fetched again and again.
pub const SPARE_MODULE_KEPT: Time = Time::from_secs(3600);
pub const SPARE_MODULES_REVIEWED_EVERY: Time = Time::from_secs(60);
/// How long a member tries to fetch a module that is only proposed, and may never be enrolled, after its last chunk.
pub const PROPOSED_MODULE_FOR: Time = Time::from_secs(60);
/// A module that has the right digest and will not load is not fetched again for this long, because
/// another copy would have the same bytes. The pause starts short and doubles, since memory may only have been scarce.
/// The first pause leaves a member time to replay within the second of an outbreak that begins just then.
pub const UNLOADABLE_MODULE_FOR: std::ops::Range<Time> =
    Time::from_millis(250)..Time::from_secs(30);

// Copying evidence, which must outrun the loss of disks and yet not slow an outbreak.

/// How many candidates are asked for at a time. Twice as many may wait for the sandbox, and any
/// beyond those are dropped and asked for again.
pub const EVIDENCE_WINDOW: usize = 16;
/// The least pause between two windows, which allows 16 / 40 ms = 400 candidates a second.
pub const EVIDENCE_WINDOW_EVERY: Time = Time::from_millis(40);
/// Each candidate that arrives lengthens that pause, so that copying takes about 2 MB/s.
pub const EVIDENCE_BYTES_PER_US: u64 = 2;
/// The pause ends this long after the request at the latest, or liars could extend it for ever.
pub const EVIDENCE_PAUSE_MAX: Time = Time::from_secs(2);
/// A request is small, and a host that lacks the candidate is silent, so fifty a second may go unanswered.
pub const EVIDENCE_FETCH: Limits = Limits {
    first_window: 4,
    window_max: EVIDENCE_WINDOW,
    requests_max: 4 * EVIDENCE_WINDOW,
    margin: Time::from_millis(200),
    timeouts_burst: 64,
    timeout_cost: Time::from_millis(20),
};
/// Copying waits this long after a start or a handover, when catching up and voting come first.
pub const EVIDENCE_START_AFTER: Time = Time::from_secs(1);
/// Copying waits this long after a new block, so that gossip can spread the block first.
pub const EVIDENCE_AFTER_BLOCK: Time = Time::from_millis(300);
/// A host with no seat waits this long after the first page of a catch-up, which is all that one may take.
pub const EVIDENCE_AFTER_CATCH_UP: Time = Time::from_secs(5);
/// It does so once in this time at most, so a host that keeps falling behind still copies.
pub const EVIDENCE_GIVES_WAY_EVERY: Time = Time::from_secs(30);
/// The pause after a pass that asked for some candidate for the first time. It is short because
/// a first request goes to only one host.
pub const EVIDENCE_FIRST_RETRY_AFTER: Time = Time::from_millis(300);
/// The pause after any other pass. It is long because each later request goes to up to five hosts.
pub const EVIDENCE_RETRY_AFTER: Time = Time::from_secs(2);
/// A candidate that was not asked for has its seals checked this often at most for each sender.
pub const EVIDENCE_UNASKED_EVERY: Time = Time::from_millis(10);
/// How many missing signatures a member names to an operator, who then looks for each.
pub const EVIDENCE_LISTED_MAX: usize = 16;
/// A keeper of evidence that cannot be replayed is no longer awaited once it has ignored this many requests.
pub const HEARSAY_PASSES: u8 = 2;

/// A detection of a known bug is offered to this many members in turn, since some may be down.
pub const RESTORATION_OFFERS: u8 = 5;
/// Once a member wants it, the host tries this often to gather reports and to deliver them.
pub const RESTORATION_ATTEMPTS: u8 = 15;
pub const RESTORATION_RETRY_AFTER: Time = Time::from_secs(2);
/// These bound the inputs that a host offers.
pub const RESTORATION_INPUTS_MAX: usize = 256;
pub const RESTORATION_BYTES_MAX: usize = 2 * cordon_ledger::INPUT_BYTES_MAX;

// Pruning, and copying the whole log.

/// The whole fleet asks the archivists after the same checkpoint. Each host therefore waits a random
/// time of up to this much for each host of the fleet, and an archivist gets 500 questions a second.
pub const PRUNE_SPREAD_PER_HOST: Time = Time::from_millis(2);
/// A host asks this many times, because the archivists start their sync only when they get the
/// checkpoint, and in a small fleet the first question always arrives before that sync has ended.
/// The host then gives up until the next checkpoint, which costs only disk space.
pub const PRUNE_QUESTIONS: u32 = 3;
/// The margin before a host repeats that question, or gives up.
pub const PRUNE_MARGIN: Time = Time::from_secs(1);
/// The pause between two pages. Checking a page takes about 15 ms, so copying uses under half a core.
pub const BACKFILL_PAUSE: Time = Time::from_millis(20);
/// Only a seat waits for the copy, so it takes one page at a time.
pub const BACKFILL_FETCH: Limits = Limits {
    first_window: 1,
    window_max: 1,
    requests_max: 1,
    margin: Time::from_millis(250),
    timeouts_burst: 1,
    timeout_cost: Time::from_millis(250),
};
/// A peer must send this much in a page on average, so that a liar cannot slow the copy with short pages.
pub const FULL_PAGE_BYTES: usize = 32_000;
/// It may fall this far behind, because a correct peer's page is short before a large block or a long
/// run. If it lost its place there, the next peer's false page could undo its work every time.
pub const SHORTFALL_BYTES_MAX: usize = 3 * FULL_PAGE_BYTES;

// State transfer.

/// The most handovers or certificates in one answer. Checking that many keeps four threads busy.
pub const PER_ANSWER_MAX: usize = 48;
/// The margin between two requests for offers. They go on throughout a transfer, to replace sources.
pub const OFFERS_MARGIN: Time = Time::from_millis(250);
/// A host asks for offers for this long after the last proof that it is behind. An offer that cannot
/// be proved does not count, so no liar can keep it asking in that way.
pub const OFFERS_WANTED_FOR: Time = Time::from_secs(2);
/// Each request for offers goes to this many neighbours. It goes to half as many members and half
/// as many archivists, because those are few and the whole fleet may be asking.
pub const OFFER_NEIGHBOURS: usize = 4;
/// Between two such requests, this many peers that say "pruned" are asked for an offer at once.
/// Further notices are ignored, and come again when those peers are next asked for blocks. No more
/// such peers are sources at once, since any number of liars can say it.
pub const PRUNED_NOTICES_MAX: usize = 4;
/// Bounds the manifests that are kept. There is room for every neighbour, 31 members and 31
/// archivists, so liars cannot fill it. A further offer is ignored.
pub const SOURCES_MAX: usize = 96;
/// A state whose sources have all failed is kept in case they offer it again. This many are, and
/// those with the fewest chunks are dropped.
pub const UNOFFERED_STATES_MAX: usize = 2;
/// The answers in flight are about 500 KB of chunks, which the socket's buffer must hold. A silent source holds
/// up only a third of them.
pub const TRANSFER_FETCH: Limits = Limits {
    first_window: 2,
    window_max: 4,
    requests_max: 12,
    margin: Time::from_millis(300),
    timeouts_burst: 12,
    timeout_cost: Time::from_millis(25),
};
/// Each page of handovers is needed to check the next, so two sources are asked for it at once.
pub const SOURCES_PER_HANDOVER_PAGE: usize = 2;

/// A host that is reading the log below its anchor turns to a state transfer when no block has followed
/// for this long, because the blocks that it has may be false.
pub const UNMATCHED_STALL_MAX: Time = Time::from_secs(3);
/// It does so after this long in any case, or liars could feed it one false block at a time.
pub const UNMATCHED_FOR_MAX: Time = Time::from_secs(30);

// Serving peers.

/// An account may run this far ahead of its rate, so that a peer is sent several pages at once.
pub const REPLY_BURST: Time = Time::from_millis(250);
/// Each member has its own account of 4 MB/s, which no other host can use up.
pub const MEMBER_REPLY_BYTES_PER_US: u64 = 4;
/// Each operator has an account of 16 MB/s, or 250 pages a second. All other hosts share one more.
pub const REPLY_BYTES_PER_US: u64 = 16;
/// A member charges this many times the time that an answer took to read. It then spends at most an
/// eighth of its time on reading for ordinary hosts, and another on all members and operators together.
pub const MEMBER_READING_FACTOR: u32 = 8;
/// The same for a host with no seat. It has no votes to cast, and hosts that catch up rely on it.
pub const READING_FACTOR: u32 = 3;
/// How many hosts can have a share of the reserve at once. Others wait for a share to be paid off.
pub const RESERVE_SHARES_MAX: usize = 64;
/// One host may run this far ahead of its share, which is too little to crowd out the others.
pub const RESERVE_SHARE_BURST: Time = Time::from_millis(60);
/// Bounds each of a member's three waiting lines, at about 10 MB. Every host of 40,000 has room for both of its
/// requests. A further request is dropped.
pub const WAITING_REQUESTS_MAX: usize = 1 << 17;
/// A waiting request is dropped after this long, since its sender has probably been served elsewhere. A host
/// that is still behind has asked again by then, since its polls come round to each of 31 members in 15.5 s.
pub const WAITING_REQUEST_LASTS: Time = Time::from_secs(16);
/// Requests for pages that come this close together are one window of a catch-up.
pub const PULLS_TOGETHER_WITHIN: Time = Time::from_millis(100);
/// A page that has been read for one host in a line also goes to others that want it, among this many places.
pub const SHARED_READ_LOOKS_AT: usize = 256;
/// The least time between two answers from one line, however little they cost.
pub const TURN_GAP_MIN: Time = Time::from_micros(500);
/// A page that reaches the end of the log within this many blocks is usually quick to read.
pub const SHORT_PAGE_BLOCKS_MAX: u64 = 64;
/// To say how it is, a host looks at each confirmed signature that its log lacks, for about this long.
pub const PRESENCE_COST_PER_SIGNATURE: Time = Time::from_nanos(200);
/// With up to this many, that costs no more than a seal, and is not charged for.
pub const PRESENCE_FREE_SIGNATURES_MAX: usize = 64;
/// A certificate of up to this many signatures is hardly larger than its seals, so it is never held back.
pub const SMALL_CERTIFICATE_SIGNATURES_MAX: usize = 3;

// Looking ahead to a later committee.

/// A host looks ahead across at most this many handovers. Each costs it one certificate, on the engine's
/// thread. Eight are a working day of hourly rotations; a host that was away for longer just catches up.
pub const LOOKAHEAD_EPOCHS_MAX: u64 = 8;

/// This many peers' certificates may wait for their committee to be proved. Liars cannot take every place:
/// the senders are 16 near neighbours, a parent and the members, of whom 10 may be traitors.
pub const LOOKAHEAD_WAITING_MAX: usize = 32;

/// A certificate waits this long at most. By then its deadline has passed, and a liar that is no longer a
/// neighbour or a member must not keep its place.
pub const LOOKAHEAD_WAIT_MAX: Time = Time::from_secs(2);

/// The senders are asked for their committee in turn, so 27 silent ones cost a third of the 2 s, and a host does not
/// fetch the same proof from every neighbour. One is asked again after `margin`, in case a message was lost.
pub const LOOKAHEAD_FETCH: Limits = Limits {
    first_window: 1,
    window_max: 1,
    requests_max: 1,
    margin: Time::from_millis(500),
    timeouts_burst: 1,
    timeout_cost: Time::from_millis(25),
};
