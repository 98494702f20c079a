//! Fetches missing blocks from the peers that claim to have them, any of which may be lying.
//!
//! A claim to a greater height earns a peer a place in a short queue and nothing else, so no claim
//! can make a host wait. Every other peer may be a liar, so a member always finds a place, and members take
//! turns with the other peers. How the host pulls depends on the gap:
//!
//! - A *short* gap of a few blocks is cheap to fill, so two peers are asked at once.
//! - A *long* gap takes a large page, which a whole datacenter may want at the same time. Only one
//!   peer is asked for it, nearby if possible.
//! - When a gap takes many pages, the sender of the last page is asked for several more (see
//!   `prefetch`). Whenever that sender lags, a second peer is asked too, so that a slow liar cannot
//!   set the pace.

use std::collections::VecDeque;

use cordon_ledger::{Block, Context, Height, HostId, SEATS_MAX, Time};

use crate::config::{
    ACTIVE_PULLS, ASK_AGAIN, ASK_IN_VAIN_AGAIN, ASKED_MAX, HEDGE_AFTER, HEIGHT_CLAIMS_MAX,
    LOAD_ALLOWANCE_MAX, NEXT_PAGE_TIME, PAGE_TIME, SHORT_GAP_MAX, SHUN_FOR, SHUNNED_MAX,
    STRANGERS_CLAIMS_MAX,
};
use crate::message::Message;
use crate::output::Output;
use crate::prefetch::Prefetcher;

/// The kinds of peer. Each kind has its own places in the queue, so that no kind crowds out another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PeerKind {
    /// A member of the committee. These are the only peers of which most are sure to be correct.
    Member,
    /// A neighbour, a peer that this host chose to ask, or one that has sent something that it lacked.
    Known,
    Stranger,
}

impl PeerKind {
    pub fn of(cx: Context, peer: HostId, is_known: bool) -> Self {
        match is_known {
            _ if cx.chain.committee().has(peer) => Self::Member,
            true => Self::Known,
            false => Self::Stranger,
        }
    }

    fn places(self) -> usize {
        match self {
            Self::Member => SEATS_MAX,
            Self::Known => HEIGHT_CLAIMS_MAX,
            Self::Stranger => STRANGERS_CLAIMS_MAX,
        }
    }
}

/// A peer's claim that its log has this height.
pub(crate) struct HeightClaim {
    pub peer: HostId,
    pub kind: PeerKind,
    pub height: Height,
    /// This peer is not asked to fill a long gap before this time, in case a nearer peer can do so.
    pub long_from: Time,
}

/// A request for the next block that has been sent to one peer.
struct ActivePull {
    peer: HostId,
    /// Whether the request is for a long gap.
    long: bool,
    /// When the request stops delaying requests to other peers.
    until: Time,
    /// When this peer may be asked for the same page again.
    again: Time,
}

/// Whether the gap between this host's height and `theirs` is a long one.
pub(crate) fn is_long(cx: Context, theirs: Height) -> bool {
    theirs.0 > cx.chain.height().0 + SHORT_GAP_MAX
}

fn is_far(cx: Context, peer: HostId) -> bool {
    cx.chain.fleet().datacenter_of(peer) != cx.chain.fleet().datacenter_of(cx.me)
}

/// Decides which peer to ask for the next blocks, and when.
#[derive(Default)]
pub(crate) struct Puller {
    pub prefetcher: Prefetcher,
    /// When the host began to check a page, if it is doing so. It pulls nothing meanwhile, since that
    /// would fetch another copy of the page.
    pub checking_since: Option<Time>,
    /// Nor does it while pushed blocks wait for their check.
    pub has_backlog: bool,
    /// A starved host also pulls nothing until the tick that follows each message, since the answer may be in its socket.
    pub is_reading: bool,
    /// How much longer peers get to send a page. It is the time that this host's last check took.
    load_allowance: Time,
    claims: VecDeque<HeightClaim>,
    /// The recent pulls for the next block, oldest first.
    active: Vec<ActivePull>,
    /// Whether the sender of the last page has more blocks.
    paging: bool,
    /// When the next queued claim will be acted on.
    due: Option<Time>,
    /// The peers that owe a reply, newest first. A peer appears once for each request.
    asked: VecDeque<HostId>,
    /// The peers that have sent a forgery, each with the time until which it is ignored.
    shunned: VecDeque<(HostId, Time)>,
}

impl Puller {
    /// A check that takes long has waited for a core. Its neighbours are then probably as busy, and to
    /// ask more of them for the same page would only add to the load.
    pub fn end_check(&mut self, now: Time) {
        if let Some(began) = self.checking_since.take() {
            self.load_allowance = now.saturating_sub(began).min(LOAD_ALLOWANCE_MAX);
        }
    }

    pub fn on_claim(&mut self, cx: Context, claim: HeightClaim) {
        let (peer, kind) = (claim.peer, claim.kind);
        if claim.height <= cx.chain.height() || self.shuns(cx, peer) || peer.as_operator().is_some()
        {
            return;
        }
        if let Some(earlier) = self.claims.iter_mut().find(|earlier| earlier.peer == peer) {
            earlier.height = claim.height;
        } else if self.claims.iter().filter(|other| other.kind == kind).count() < kind.places() {
            // A peer that still owes a reply is queued behind all the peers that do not.
            let owes = |peer: &HostId| self.asked.contains(peer);
            let first_owing = self.claims.iter().position(|claim| owes(&claim.peer));
            let at = first_owing.filter(|_| !owes(&peer)).unwrap_or(self.claims.len());
            self.claims.insert(at, claim);
        }
    }

    /// Records a reply from `peer`, and returns whether the peer had been asked.
    ///
    /// Once a peer owes no more replies, it stops delaying requests to other peers. Unless its
    /// reply extends the log, it is not asked again for some time.
    pub fn on_reply(&mut self, cx: Context, peer: HostId) -> bool {
        let at = self.asked.iter().position(|&asked| asked == peer);
        let was_asked = at.and_then(|at| self.asked.remove(at)).is_some();
        // Without the limit on active pulls, many liars who answer at once could make the host ask
        // without end.
        if was_asked && !self.asked.contains(&peer) && self.active.len() < HEIGHT_CLAIMS_MAX {
            for pull in self.active.iter_mut().filter(|pull| pull.peer == peer) {
                pull.until = pull.until.min(cx.now);
                pull.again = pull.again.max(cx.now + ASK_IN_VAIN_AGAIN);
            }
        }
        was_asked
    }

    /// Starts afresh after `blocks` have extended the log. Their sender, `winner`, goes to the
    /// front of the queue if it has more blocks. Returns whether it has.
    pub fn on_installed(
        &mut self,
        cx: Context,
        winner: Option<HostId>,
        blocks: &[Block],
        out: &mut Vec<Output>,
    ) -> bool {
        self.active.clear();
        self.claims.retain(|claim| claim.height > cx.chain.height());
        let at = self.claims.iter().position(|claim| Some(claim.peer) == winner);
        self.paging = at.is_some();
        if self.claims.is_empty() {
            self.load_allowance = Time::ZERO;
        }
        if let Some(claim) = at.and_then(|at| self.claims.remove(at)) {
            self.claims.push_front(HeightClaim { long_from: Time::ZERO, ..claim });
        }
        match self.claims.front().filter(|claim| self.paging && is_long(cx, claim.height)) {
            Some(&HeightClaim { peer, .. }) if blocks.len() as u64 > SHORT_GAP_MAX => {
                for first in self.prefetcher.on_page(cx, blocks, PAGE_TIME) {
                    self.ask(peer, first, out);
                }
            }
            _ => self.prefetcher.on_other(cx),
        }
        self.paging
    }

    fn ask(&mut self, peer: HostId, first: Height, out: &mut Vec<Output>) {
        self.asked.truncate(ASKED_MAX - 1);
        self.asked.push_front(peer);
        out.push(Output::Send(vec![peer], Message::Pull { first }));
    }

    /// Sends a request to each queued peer whose turn has come.
    pub fn pull(&mut self, cx: Context, out: &mut Vec<Output>) {
        self.active.retain(|pull| pull.again > cx.now);
        if self.checking_since.is_some() || self.has_backlog || self.is_reading {
            return self.due = None;
        }
        while let Some(at) = self.next_claim(cx)
            && let Some(HeightClaim { peer, height, .. }) = self.claims.remove(at)
        {
            if self.active.iter().all(|pull| pull.peer != peer) {
                let long = is_long(cx, height);
                let until = cx.now + self.patience(cx, peer, long);
                self.active.push(ActivePull { peer, long, until, again: until + ASK_AGAIN });
                // A nearby liar can send just fast enough to beat one page from afar, but not a
                // whole window of pages. A distant challenger is therefore asked for the window.
                let challenges =
                    long && self.paging && is_far(cx, peer) && !self.asked.contains(&peer);
                let next = cx.chain.height().next();
                let window =
                    if challenges { self.prefetcher.pages_from(cx, next) } else { Vec::new() };
                for first in [next].into_iter().chain(window.into_iter().skip(1)) {
                    self.ask(peer, first, out);
                }
            }
        }
        self.due = self.claims.iter().map(|claim| self.turn(cx, claim)).min();
    }

    /// The place of the claim to act on now. That is the first whose turn has come, except that a member
    /// goes first if the last peer to be asked for such a gap was not one.
    fn next_claim(&self, cx: Context) -> Option<usize> {
        let is_due = |claim: &HeightClaim| self.turn(cx, claim) <= cx.now;
        let is_members_turn = |claim: &HeightClaim| {
            let last = self.active.iter().rfind(|pull| pull.long == is_long(cx, claim.height));
            claim.kind == PeerKind::Member
                && last.is_some_and(|pull| !cx.chain.committee().has(pull.peer))
        };
        let member = self.claims.iter().position(|claim| is_members_turn(claim) && is_due(claim));
        member.or_else(|| self.claims.iter().position(is_due))
    }

    /// When the peer that made `claim` may be asked. Long and short pulls take their turns
    /// separately, so that false claims to a great height never delay the newest block.
    fn turn(&self, cx: Context, claim: &HeightClaim) -> Time {
        let long = is_long(cx, claim.height);
        let parallel = if long && !self.paging { 1 } else { ACTIVE_PULLS };
        let rival = self.active.iter().filter(|pull| pull.long == long).nth_back(parallel - 1);
        let free = rival.map_or(Time::ZERO, |pull| pull.until);
        let expected = self.prefetcher.expected_until() + self.load_allowance;
        if long { free.max(claim.long_from).max(expected) } else { free }
    }

    /// How long to wait for `peer` before the next peer is asked too.
    fn patience(&self, cx: Context, peer: HostId, long: bool) -> Time {
        if !long || cx.chain.committee().has(cx.me) {
            return HEDGE_AFTER;
        }
        // The first peer that is silent is most likely just slow. Later peers get less time,
        // because they may be a series of liars.
        let first = self.active.iter().all(|pull| !pull.long || !self.asked.contains(&pull.peer));
        let travel =
            if is_far(cx, peer) { cx.chain.fleet().genesis().round_trip } else { Time::ZERO };
        HEDGE_AFTER
            + travel
            + self.load_allowance
            + if first && !self.paging { PAGE_TIME } else { NEXT_PAGE_TIME }
    }

    /// Drops everything that `peer` has claimed or sent, and ignores the peer for a while.
    pub fn shun(&mut self, cx: Context, peer: HostId) {
        self.claims.retain(|claim| claim.peer != peer);
        self.active.retain(|pull| pull.peer != peer);
        self.prefetcher.forget(peer);
        self.shunned.truncate(SHUNNED_MAX - 1);
        self.shunned.push_front((peer, cx.now + SHUN_FOR));
    }

    pub fn shuns(&self, cx: Context, peer: HostId) -> bool {
        self.shunned.iter().any(|&(shunned, until)| shunned == peer && cx.now < until)
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.due
    }
}
