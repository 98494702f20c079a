//! Spreads the voucher of a lone signature, and sees to it that the log gets that signature.
//!
//! A voucher has the seals of 2f+1 members that have replayed the bug, and is ready one trip before a certificate of
//! confirmation could be. It travels as a certificate does. No pulse counts it, so a host that misses one gets the
//! signature from the certificate that follows.
//!
//! Traitors can complete a voucher in secret, and show it only to some hosts. So a host *hands back* each voucher that
//! nothing follows, until a member has taken it. `docs/safety.md` has the argument, in section 9.

use std::collections::BTreeSet;

use cordon_ledger::{Context, Epoch, HostId, RateLimiter, Signature, Time, Voucher};

use crate::config::{
    HAND_BACK_AFTER, HAND_BACK_CHECK_COST, HAND_BACK_EVERY, VOUCHER_BURST, VOUCHER_COST,
    VOUCHERS_HELD_MAX,
};
use crate::message::Message;
use crate::output::Output;
use crate::overlay::Overlay;
use crate::progress::{NeighbourProgress, Peers};

pub(crate) struct Vouchers {
    /// Vouchers have no order, so this goes by the value of `taken` when a neighbour had the latest.
    pub progress: NeighbourProgress<u64>,
    /// How many vouchers the host has taken, and the signature of the latest.
    taken: u64,
    latest: Option<Signature>,
    /// The latest, until the host has read its socket and floods it.
    unsent: Option<Voucher>,
    allowance: RateLimiter,
    hand_back_at: Option<Time>,
    /// Picks the seat for the next hand-back. It starts at the host's id, which spreads the fleet's over the members.
    turn: usize,
    /// As a member, the time that is left for checking hand-backs, and the hosts that have sent a false one in this
    /// term. The fleet's size bounds those.
    hand_back_checks: RateLimiter,
    forgers: BTreeSet<HostId>,
    epoch: Epoch,
}

impl Vouchers {
    pub fn new(cx: Context) -> Self {
        Self {
            progress: NeighbourProgress::default(),
            taken: 0,
            latest: None,
            unsent: None,
            allowance: RateLimiter::new(VOUCHER_BURST),
            hand_back_at: None,
            turn: cx.me.0 as usize,
            hand_back_checks: RateLimiter::new(Time::ZERO),
            forgers: BTreeSet::new(),
            epoch: cx.chain.committee().epoch(),
        }
    }

    /// Whether the host has a use for a pushed voucher, and the time to check it.
    pub fn is_wanted(&self, cx: Context, voucher: &Voucher) -> bool {
        voucher.epoch == cx.chain.committee().epoch()
            && voucher.stands(cx.chain)
            && !cx.enforces(voucher.signature)
            && self.allowance.allowed_from() <= cx.now
            && cx.confirmed.vouchers(cx.chain).count() < VOUCHERS_HELD_MAX
    }

    /// Records that `peer` has sent, or has been sent, a voucher for `signature`.
    pub fn note_peer_has(&mut self, overlay: &Overlay, peer: HostId, signature: Signature) {
        if self.latest == Some(signature) {
            self.progress.record(overlay, peer, self.taken, self.taken);
        }
    }

    pub fn on_taken(&mut self, now: Time, voucher: Voucher) {
        self.allowance.charge(now, VOUCHER_COST);
        (self.taken, self.latest) = (self.taken + 1, Some(voucher.signature));
        self.unsent = Some(voucher);
        self.hand_back_at.get_or_insert(now + HAND_BACK_AFTER);
    }

    /// A neighbour has found the tree broken for this voucher. If it is the latest, it is flooded again.
    pub fn on_alarm(&mut self, cx: Context, signature: Signature) {
        if self.latest == Some(signature) {
            self.unsent = cx.confirmed.voucher(cx.chain, signature).cloned();
        }
        self.progress.is_alarmed |= self.unsent.is_some() || !cx.enforces(signature);
    }

    /// Whether a member may check a hand-back from this host now. Any host may send one, so liars get one check each
    /// in a term, and all of them together a small share of the member's time.
    pub fn admits_hand_back(&mut self, cx: Context, from: HostId) -> bool {
        !self.forgers.contains(&from) && self.hand_back_checks.admit(cx.now, HAND_BACK_CHECK_COST)
    }

    pub fn on_false_hand_back(&mut self, from: HostId) {
        self.forgers.insert(from);
    }

    /// The host has a new block or certificate, which may have left nothing to hand back, or begun a term.
    pub fn on_progress(&mut self, cx: Context) {
        self.hand_back_at.take_if(|_| cx.confirmed.vouchers(cx.chain).next().is_none());
        if std::mem::replace(&mut self.epoch, cx.chain.committee().epoch()) != self.epoch {
            self.forgers.clear();
            self.hand_back_at = self.hand_back_at.map(|_| cx.now);
        }
    }

    pub fn on_tick(&mut self, cx: Context, peers: Peers, out: &mut Vec<Output>) {
        if let Some(voucher) = self.unsent.take() {
            let news = (self.taken, Message::Voucher(voucher));
            self.progress.flood(cx.now, peers, news, out);
        }
        if self.hand_back_at.take_if(|at| *at <= cx.now).is_some() {
            let committee = cx.chain.committee();
            self.turn = (self.turn + 1) % committee.size();
            for voucher in cx.confirmed.vouchers(cx.chain) {
                // The seats take turns, so the voucher finds a correct member within f+1 tries. One that the next
                // handover would end goes to that many at once.
                let count =
                    if voucher.epoch < committee.epoch() { committee.weak_quorum() } else { 1 };
                let seats = committee.members().iter().cycle().skip(self.turn).take(count);
                let message = Message::HandBack(voucher.clone());
                out.push(Output::Send(seats.map(|it| it.host).collect(), message));
                self.hand_back_at = Some(cx.now + HAND_BACK_EVERY);
            }
        }
    }

    /// `Time::ZERO` is always past, so it asks for a tick as soon as the host has read its socket.
    pub fn next_tick(&self) -> Option<Time> {
        self.unsent.as_ref().map(|_| Time::ZERO).or(self.hand_back_at)
    }
}
