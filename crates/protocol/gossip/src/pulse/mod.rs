//! The pulse, by which every host knows whether it is current without asking the committee.
//!
//! Twice a second each member seals its clock and its progress. Any f+1 such beats are a [`Pulse`], which
//! spreads like a certificate. A host *accepts* a pulse once it has everything that the pulse shows. It passes
//! the pulse on, and is current as of its time if it is *firm*. A pulse that shows more is a claim by its sender, from
//! whom the host pulls. Liars can therefore keep news from a host only by keeping firm pulses from it too, and the
//! host then [repairs](crate::repair) that by itself.
//!
//! Most pulses are *hashed*: their beats have [preimages](hash_chains) in place of seals, and so cost a host almost
//! nothing to check. Members make both forms, since they give the sealed one to any host that polls them.

mod clock;
mod format;
mod hash_chains;
mod member;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{Context, Height, HostId, Time};

use crate::config::{LEASE, POLL_COST, PULSE_GRACE, SLOT, SLOT_MS};
use crate::patience::Patience;
use crate::progress::NeighbourProgress;
pub(crate) use clock::FleetClock;
pub use format::{Beat, Preimage, Proof, Pulse};
pub use hash_chains::ChainEnds;
pub(crate) use hash_chains::{Checked, KnownChains, OwnChains};
pub(crate) use member::Beats;

/// A pulse from a peer, with the ends of any hash chains that came with it.
#[derive(Clone)]
pub(crate) struct Offer {
    pub arrived: Time,
    pub pulse: Pulse<Proof>,
    pub ends: Vec<(u8, ChainEnds)>,
}

/// A peer's pulses that this host has yet to accept: the first, and the latest. With only the latest, a host
/// that always lags a little would never accept any.
struct Waiting {
    first: Offer,
    latest: Option<Offer>,
    /// Whether the peer has been asked for the ends that its pulse needs, and has sent nothing since.
    lacks_ends: bool,
}

impl Waiting {
    fn last(&self) -> &Pulse<Proof> {
        &self.latest.as_ref().unwrap_or(&self.first).pulse
    }
}

#[derive(Default)]
pub(crate) struct Pulses {
    pub clock: FleetClock,
    pub beats: Beats,
    pub patience: Patience,
    pub chains: KnownChains,
    /// The rank after the last pulse that each neighbour has sent or been sent.
    pub progress: NeighbourProgress<u64>,
    newest: Option<Pulse<Proof>>,
    /// When that arrived, or else when the host caught up. It is `None` until it has caught up.
    heard_at: Option<Time>,
    /// The slot of the newest firm pulse, and when that arrived or else when the host caught up.
    firm: (Option<u64>, Time),
    /// The greatest height in the newest firm pulse.
    pub firm_height: Option<Height>,
    /// The peers that have been given the newest pulse in an answer. The fleet's size bounds them.
    served: BTreeSet<HostId>,
    /// Those that have been given the ends for it, on request.
    given_ends: BTreeSet<HostId>,
    /// When the host accepted it, and passed it on.
    pub accepted_at: Time,
    /// There is one entry at most for each peer whose pushes are checked, and each recent poll.
    waiting: BTreeMap<HostId, Waiting>,
    /// Whether a waiting pulse may have become acceptable.
    pub is_check_due: bool,
    /// When the word of the firm pulses runs out.
    pub current_until: Time,
    /// When that of the others does.
    pub in_touch_until: Time,
}

impl Pulses {
    pub fn firm_at(&self) -> Time {
        self.firm.1
    }

    pub fn has_caught_up(&self) -> bool {
        self.heard_at.is_some()
    }

    /// `attested_at` is when the host asked for the freshness certificate that showed so, if that was recently.
    pub fn on_caught_up(&mut self, now: Time, attested_at: Option<Time>) {
        (self.heard_at, self.firm) = (Some(now), (None, now));
        self.current_until = attested_at.map_or(Time::ZERO, |at| at + LEASE);
    }

    /// The pulse for a peer that wants this rank or a higher one. A pulse is far larger than a poll, so
    /// each peer can draw it only once.
    pub fn serve(&mut self, now: Time, peer: HostId, rank: u64) -> Option<Pulse<Proof>> {
        (self.would_serve(peer, rank) && self.served.insert(peer) && !self.is_stale(now))
            .then(|| self.newest.clone())?
    }

    /// The same, for a peer that lacks the ends to check it.
    pub fn serve_again(&mut self, now: Time, peer: HostId) -> Option<Pulse<Proof>> {
        (!self.is_stale(now) && self.given_ends.insert(peer)).then(|| self.newest.clone())?
    }

    pub fn would_serve(&self, peer: HostId, rank: u64) -> bool {
        self.next_rank() > rank && !self.served.contains(&peer)
    }

    /// Whether the newest pulse arrived two slots ago. The host then gives it to nobody, since to a peer
    /// whose clock has fallen behind the fleet's it could look new.
    fn is_stale(&self, now: Time) -> bool {
        self.heard_at.is_some_and(|at| at + 2 * SLOT <= now)
    }

    /// The least rank of a pulse that would be new to the host.
    pub fn next_rank(&self) -> u64 {
        self.newest.as_ref().map_or(0, |pulse| pulse.rank() + 1)
    }

    /// When the host should stop waiting for the next firm pulse, and ask for it.
    pub fn overdue_at(&self) -> Option<Time> {
        let (slot, arrived) = self.heard_at.and(Some(self.firm))?;
        let (latest, next) = (arrived + SLOT, slot.map(|slot| (slot + 1).saturating_mul(SLOT_MS)));
        let expected = next.and_then(|clock| self.clock.arrival_of(clock));
        let overdue = expected.map_or(latest, |at| at.min(latest)) + PULSE_GRACE;
        // A false hint must not have the host poll faster than its budget fills.
        let hinted = next.and_then(|clock| self.clock.hinted_time_of(clock));
        let sooner = |at: Time| overdue.min((at + PULSE_GRACE).max(arrived + POLL_COST));
        Some(hinted.map_or(overdue, sooner) + self.patience.extra)
    }

    /// Keeps a well-formed pulse of the sitting committee until the host has read its socket.
    pub fn keep(&mut self, from: HostId, offer: Offer) {
        self.is_check_due = true;
        // A member sends both forms. Taking the sealed one would make each host below this one check its seals.
        let is_second_form = |first: &Pulse<Proof>| {
            first.rank() == offer.pulse.rank() && first.is_hashed() && !offer.pulse.is_hashed()
        };
        match self.waiting.get_mut(&from) {
            Some(waiting) if is_second_form(waiting.last()) => {}
            Some(waiting) if !waiting.lacks_ends => waiting.latest = Some(offer),
            _ => {
                self.waiting
                    .insert(from, Waiting { first: offer, latest: None, lacks_ends: false });
            }
        }
    }

    /// Sets a peer's pulses aside until it sends another.
    pub fn await_ends(&mut self, from: HostId) {
        self.waiting.entry(from).and_modify(|waiting| waiting.lacks_ends = true);
    }

    /// The newest waiting pulse that the host has reached, with its sender. Only that one need be checked.
    pub fn best_waiting(&mut self, cx: Context) -> Option<(HostId, Offer)> {
        let (first, epoch) = (self.next_rank(), cx.chain.committee().epoch());
        // A pulse that came from the future is dropped, since it would be old by the time that it looked new.
        let is_of_use = |Offer { arrived, pulse, .. }: &Offer| {
            cx.now < *arrived + LEASE
                && !self.clock.is_in_future(*arrived, pulse.clock())
                && pulse.epoch == epoch
                && pulse.rank() >= first
        };
        self.waiting.retain(|_, waiting| {
            waiting.latest.take_if(|latest| !is_of_use(latest));
            is_of_use(&waiting.first)
                || waiting.latest.take().map(|it| waiting.first = it).is_some()
        });
        let all = self.waiting.iter().filter(|it| !it.1.lacks_ends).flat_map(|(&from, waiting)| {
            [&waiting.first].into_iter().chain(&waiting.latest).map(move |it| (from, it))
        });
        let reached = all.filter(|(_, it)| it.pulse.is_reached(cx));
        let (from, best) = reached
            .max_by_key(|(_, it)| (it.pulse.rank(), it.pulse.is_hashed(), Reverse(it.arrived)))?;
        Some((from, best.clone()))
    }

    /// The peers that have sent a pulse as new as the host's own, and so need not be sent that.
    pub fn senders(&self) -> Vec<HostId> {
        let has_it = |waiting: &Waiting| waiting.last().rank() + 1 >= self.next_rank();
        self.waiting.iter().filter(|(_, waiting)| has_it(waiting)).map(|(&from, _)| from).collect()
    }

    pub fn has_waiting(&self, from: HostId) -> bool {
        self.waiting.contains_key(&from)
    }

    pub fn forget(&mut self, forger: HostId) {
        self.waiting.remove(&forger);
    }

    /// Takes a pulse that is checked, and that the host has reached.
    pub fn accept(&mut self, now: Time, arrived: Time, pulse: Pulse<Proof>) {
        self.clock.has_passed(arrived, pulse.clock());
        if pulse.is_firm() {
            self.firm = (Some(pulse.slot()), arrived);
            self.patience.on_firm_pulse(now);
            self.firm_height = Some(pulse.highest().0);
        }
        self.served.clear();
        self.given_ends.clear();
        self.accepted_at = now;
        (self.newest, self.heard_at) = (Some(pulse), Some(arrived));
        self.renew(now);
    }

    /// Takes the `clock` that a member read after this host had `asked` it.
    pub fn on_clock(&mut self, cx: Context, member: HostId, asked: Time, clock: u64) {
        self.clock.on_answer(cx, member, asked, clock);
        // The fleet's clock may have been set back, and the newest pulse would then hide all that follow.
        if self.newest.take_if(|it| self.clock.is_in_future(cx.now, it.clock())).is_some() {
            self.progress = NeighbourProgress::default();
        }
        self.is_check_due = true;
        self.renew(cx.now);
    }

    fn renew(&mut self, now: Time) {
        let Some((pulse, arrived)) = self.newest.as_ref().zip(self.heard_at) else { return };
        let (clock, until) = match pulse.quorum_clock() {
            Some(clock) => (clock, &mut self.current_until),
            None => (pulse.clock(), &mut self.in_touch_until),
        };
        if let Some(age) = self.clock.age_of(now, clock).filter(|_| !self.clock.is_in_doubt()) {
            *until = (now + LEASE).saturating_sub(age).min(arrived + LEASE).max(*until);
        }
    }

    /// The host also takes a step when its lease ends, so that it says so at once.
    pub fn next_tick(&self, now: Time) -> Option<Time> {
        let ends = [self.current_until, self.in_touch_until].into_iter().filter(|&end| end > now);
        ends.chain(self.is_check_due.then_some(Time::ZERO)).chain(self.beats.next_tick(now)).min()
    }
}
