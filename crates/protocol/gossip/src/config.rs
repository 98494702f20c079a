//! The timings and limits of gossip, each with its reason. None of them can be configured.
//!
//! They serve two deadlines: every reachable host enforces a signature within 2 s of its detection,
//! and a host that was cut off catches up within 5 s. The measurements are in
//! `journal/decisions/gossip-overlay.md`, `journal/decisions/flood.md` and `journal/decisions/catching-up.md`.

use std::ops::Range;

use cordon_ledger::Time;

// The overlay.

/// The number of rings that give a host its near neighbours, two from each ring. A wide flood misses a
/// host only if all 16 are bad. With 30% of hosts bad, that chance is 0.3^16, or one host in 6,000
/// outbreaks on a fleet of 40,000. The price is about eight copies for each host.
pub const NEAR_RINGS: u32 = 8;

/// A host's *uncles* are the branches this many places from its own, and a branch floods the hosts that have it as
/// their first uncle. Those copies arrive together with the parent's, so they seldom wake a host again.
pub const UNCLES: [i64; 4] = [-1, 1, -2, 2];

/// For this long after a child has lost a pulse, a branch floods all the hosts whose uncle it is. With 1% of
/// datagrams lost and 5% of hosts down, one host in eight million then misses all five copies.
pub const LOSSY_FOR: Time = Time::from_secs(30);

/// A host floods this many near neighbours if one of the others has found the tree broken. Losses and dead hosts
/// then leave a host out only if they hit eight ways to it at once.
pub const NARROW_FLOOD: usize = 6;

/// The tree has failed if the parent's copy is this much later than a neighbour's. It allows for a parent that
/// has to wait for a core.
pub const WIDEN_FLOOD_AFTER: Time = Time::from_millis(20);

/// A near neighbour is at most this many positions away, which is a few racks.
pub const NEAR_DISTANCE_MAX: u32 = 128;

/// The number of rings in all. Of the two that are not near, one spans the datacenter and one spans
/// the fleet.
pub const RINGS: u32 = NEAR_RINGS + 2;

/// One host in this many is in its datacenter's tree. The tree has this many roots, and each of its
/// hosts has up to this many children. So 3,333 hosts need 209 such branches, on two levels.
pub const FAN_OUT: u32 = 16;

/// This many members are assigned to push to each root, besides the members in the root's own
/// datacenter. A root is then still likely to be seeded when a third of the members are faulty.
pub const SEEDERS: usize = 3;

// Pushes.

/// A host pushes at most this many new blocks at once. More blocks mean that the host is catching
/// up, so it only tells its peers its height, and they pull what they lack.
pub const PUSH_BLOCKS_MAX: usize = 4;

/// A member sends each certificate and block that it makes to all the others, which have nearly always made their own.
/// With more lag than this it tells only [`SEEDERS`] of them, since those copies are an eighth of what a starved committee
/// reads. A member that needs one still gets it down the tree, or after the next heartbeat.
pub const TELLS_ALL_MEMBERS_LAG_MAX: Time = Time::from_millis(50);

// Grafts.

/// When its pulse is this many milliseconds late, a leaf asks this many more nearby hosts for it. The first wait is
/// longer than a busy machine's usual delay, and the last leaves time to answer before [`PULSE_GRACE`].
pub const ASKS_OF_LEAF: [(u64, usize); 2] = [(160, 1), (230, 4)];

/// A branch asks sooner, which spares its leaves from asking.
pub const ASKS_OF_BRANCH: [(u64, usize); 3] = [(80, 1), (120, 2), (230, 4)];

/// A parent has failed if its copy of a pulse is this much later than another's.
pub const OUTRUN_BY: Time = Time::from_millis(40);

/// A foster parent pushes to a host for this long.
pub const FOSTER_FOR: Time = Time::from_secs(5);

/// A host that still needs it asks again this long before that ends.
pub const FOSTER_RENEWED_BEFORE: Time = Time::from_millis(1200);

// Patience on a busy machine.

/// A timer that fires this late has waited for a core.
pub const TIMER_LATE_FROM: Time = Time::from_millis(5);

/// The host then gives its parent as long to get a core too, but no longer than this.
pub const PARENTS_TURN_MAX: Time = Time::from_millis(400);

/// A host remembers at most this much of one wait, so that a pause or a single stall hardly slows its repairs.
pub const LATENESS_OF_ONE_STALL: Time = Time::from_millis(100);

/// Each further wait can multiply what it remembers by this, up to a limit that leaves time to renew the [`LEASE`].
pub const LATENESS_GROWTH: u32 = 4;
pub const LATENESS_MAX: Time = Time::from_secs(1);

/// It forgets half in this time, so its repairs are prompt again within the 5 s that it has to catch up.
pub const LATENESS_HALF_LIFE: Time = Time::from_secs(2);

/// A pulse may have to wait that long at this many hosts of the same machine: the parent, and the parent's parent.
pub const LATE_HOPS: u32 = 2;

/// A host that remembers this much is *starved*. That is about the longest wait during an outbreak at 83 hosts to a core.
pub const STARVED_FROM: Time = Time::from_millis(200);

// Pulses. `journal/decisions/pulse.md` has their measurements.

/// Each member seals one beat in each slot of the fleet's clock.
pub const SLOT_MS: u64 = 500;
pub const SLOT: Time = Time::from_millis(SLOT_MS);

/// A host is current for this long after the time of a pulse that it has accepted.
pub const LEASE: Time = Time::from_secs(5);

/// A pulse is overdue when it is this much later than the fastest so far. With a slot, a poll of f+1
/// members and a pull, that leaves about a second for the confirmation.
pub const PULSE_GRACE: Time = Time::from_millis(300);

/// A beat that is this old no longer counts towards a member's clock or its pulses.
pub const BEATS_KEPT_FOR: Time = Time::from_secs(2);

/// Another member's beat makes this one's firm for this many slots more. With fewer, one lost datagram would
/// matter while f members are down. Traitors can use a member that was just cut off for as long.
pub const FIRM_SLOTS: u8 = 2;

/// A preimage stands for a beat of this lag, which is that of a member that heard the others in the last slot.
pub const PREIMAGE_LAG: u8 = 1;

/// A member's hash chains last for this many slots. Longer ones would need new seals less often, but a host
/// hashes its way along a whole chain after each certificate and each block.
pub const CHAIN_SLOTS: u64 = 64;

/// A member seals this many chains at once, which lasts for seven lone signatures. The ends for a pulse then
/// fill four datagrams. This number and the two above are part of the wire format.
pub const CHAIN_LEVELS: usize = 16;

/// Correct members' clocks may differ by this much, since they learn them from each other's datagrams. Every
/// pulse counts as this much older, and one that is further in the future is not accepted.
pub const CLOCK_TOLERANCE_MS: i128 = 500;

/// The fleet's clock may gain one part in this many on a host's own, which is 100 ppm.
pub const CLOCK_DRIFT_ONE_IN: i128 = 10_000;

/// A host asks the members for their clocks when its bounds are further apart than a round trip and a time
/// in this range. Drift brings that about after two or three hours.
pub const CLOCK_SLACK_MS: Range<u64> = 500..1000;

/// After a start the hosts take turns of this length to do so, which gives each member 1,000 polls a second.
pub(crate) const CLOCK_TURN: Time = Time::from_micros(500);

/// A host does not wait for its turn if its bounds cost its lease more than this.
pub(crate) const CLOCK_SLACK_MAX: Time = Time::from_millis(2500);

/// After the fleet's clock has been set back, liars have true pulses from the future. Those make a host ask
/// the members for their clocks only once in this time.
pub(crate) const FALSE_ALARM_EVERY: Time = Time::from_secs(60);

// Polls.

/// A host may send this many polls at once. The first f+1 go to members, and half of the rest.
pub const POLL_BURST: u32 = 32;

/// After that it sends one in this time. If the committee of 40,000 hosts falls silent, each member
/// therefore gets 28,000 polls at first, and then 2,600 a second.
pub const POLL_COST: Time = Time::from_millis(250);

/// The time between the polls of a burst. The first useful answer ends the burst.
pub const POLL_SPACING: Time = Time::from_millis(20);

/// The time between polls that are only for the members' clocks, which are in no hurry.
pub const CLOCK_POLL_SPACING: Time = Time::from_millis(40);

/// A host that has yet to catch up polls one random peer in this time.
pub const START_POLL_PERIOD: Time = Time::from_secs(1);

/// A host polls this many random peers in turn. A small set is reused because each new peer costs a key
/// derivation.
pub const POLL_PEERS: usize = 8;

/// One poll of a peer in this many goes to a newly chosen one. The number is coprime to [`POLL_PEERS`], so
/// every peer is replaced in turn.
pub const REDRAW_EVERY: usize = 17;

/// A host that is far behind polls this many near neighbours to find a source nearby. With 30% of
/// hosts bad, all of them are bad less than once in 1,000 times.
pub const NEAR_POLLED: usize = 6;

/// The near neighbours are polled at most this often, so that a catch-up does not poll them after
/// every page.
pub const NEAR_POLL_INTERVAL: Time = Time::from_secs(1);

// Pulls of blocks.

/// A gap of up to this many blocks is short. The answer is then only a few datagrams, so it is
/// pulled without delay and from several peers.
pub const SHORT_GAP_MAX: u64 = 4;

/// This many peers are asked at once for a short gap, so that one silent peer costs no time.
pub const ACTIVE_PULLS: usize = 2;

/// The places for known peers in the queue of those that claim a greater height, which is room for all
/// of a host's neighbours and polled peers. When they are taken, a new claim is dropped.
pub const HEIGHT_CLAIMS_MAX: usize = 32;

/// The places for strangers in that queue. They are few, so that strangers cannot hold up the peers that
/// this host knows.
pub const STRANGERS_CLAIMS_MAX: usize = 4;

/// When a peer has not answered for this long, the next peer is asked too. A late reply is still
/// used.
pub const HEDGE_AFTER: Time = Time::from_millis(30);

/// The extra time that the first peer gets to send a page, because it may be slow while its whole
/// datacenter is catching up.
pub const PAGE_TIME: Time = Time::from_millis(80);

/// The extra time that each later peer gets to send a page. It is shorter so that a series of
/// silent liars cannot use up the deadline.
pub const NEXT_PAGE_TIME: Time = Time::from_millis(20);

/// On an overloaded machine, peers get up to this much longer for each page. Without it, the hosts of a
/// datacenter at 83 to a core received each page three times over.
pub const LOAD_ALLOWANCE_MAX: Time = Time::from_millis(500);

/// A silent peer is not asked for the same page again for this long. Liars who answer each pull
/// with a new claim could otherwise keep the queue full for ever.
pub const ASK_AGAIN: Time = Time::from_millis(500);

/// A peer whose answer did not extend the log is not asked again for this long. Without this rest,
/// hosts were measured to ask liars five times as often.
pub const ASK_IN_VAIN_AGAIN: Time = Time::from_secs(2);

/// A host remembers this many unanswered requests, which is four full windows of pages. Beyond that
/// it forgets the oldest.
pub const ASKED_MAX: usize = 96;

/// The longest wait before a long gap is pulled from afar grows by this much for each host in the
/// datacenter, because a larger datacenter takes longer to pass pages round.
pub const FAR_DELAY_PER_HOST: Time = Time::from_micros(600);

/// The cap on that wait, which is reached at 3,000 hosts. It leaves most of the 5 s for the
/// catch-up itself.
pub const FAR_DELAY_MAX: Time = Time::from_millis(1800);

/// A peer that sends a forgery is ignored for this long, so each liar can waste only one check a
/// minute.
pub const SHUN_FOR: Time = Time::from_secs(60);

/// A host remembers this many shunned peers, which is more than all the peers whose pushes it
/// checks with the default committee. Beyond that it forgets the oldest.
pub const SHUNNED_MAX: usize = 128;

// Prefetching of pages.

/// The most pages in flight, and the most early pages that are kept, which is about 1.5 MB. The
/// window opens by one page for each page that arrives, so a small gap wastes nothing.
pub const WINDOW_MAX: u64 = 24;

/// Requested pages begin about this many bytes apart. That is well under the 64,000 bytes of a
/// page, so that no gap opens if the next blocks are larger than the last ones.
pub const STRIDE_BYTES: usize = 52_000;

/// Each block that a peer delivers delays requests to other peers by this long. A peer that
/// delivers fewer than 5,000 blocks a second therefore gets a challenger.
pub const CREDIT_PER_BLOCK: Time = Time::from_micros(200);

/// The most delay that a peer can earn in advance, so that a peer which starts fast and then stalls
/// is soon challenged.
pub const CREDIT_MAX: Time = Time::from_millis(30);

// Certificates of confirmation.

/// A host remembers this many claims to a newer certificate, which is enough for every neighbour,
/// member and polled peer. Beyond that it forgets the oldest claim.
pub const CERTIFICATE_CLAIMS_MAX: usize = 96;

/// One peer is asked for its certificate at most once in this time, however often it claims to have
/// a newer one.
pub const ASK_CERTIFICATE_AGAIN: Time = Time::from_millis(100);

/// A host offers its newest certificate to a peer that has missed it for this long, which is the deadline. A host that
/// is looking ahead would enforce an older one even if its signatures have been revoked since.
pub const CERTIFICATE_NEWS_FOR: Time = Time::from_secs(2);

/// This many certificates may wait unchecked while the host reads its socket. If another arrives,
/// the newest is checked at once.
pub const WAITING_CERTIFICATES_MAX: usize = 8;

// Vouchers.

/// A host takes one voucher in this time, however many true bugs traitors spend. Correct members send no more.
pub const VOUCHER_COST: Time = Time::from_millis(300);

/// It takes two at once, since members may differ on which of two bugs came first.
pub const VOUCHER_BURST: Time = VOUCHER_COST;

/// A host enforces this many signatures on vouchers alone. Any more wait for their certificate or block.
pub const VOUCHERS_HELD_MAX: usize = 4;

/// A voucher's certificate comes within half a second, and may then be held for a slot. After this long the
/// host hands the voucher back.
pub const HAND_BACK_AFTER: Time = Time::from_millis(1500);

/// It does so to one member in this time, which is a quarter of the rate at which it may poll.
pub const HAND_BACK_EVERY: Time = Time::from_secs(1);

/// A member checks one hand-back in this time at most, which takes about 2% of a core.
pub const HAND_BACK_CHECK_COST: Time = Time::from_millis(20);

/// A branch holds nothing back from a leaf for this long after the leaf has asked.
pub const NO_HOLD_FOR: Time = Time::from_secs(1);
