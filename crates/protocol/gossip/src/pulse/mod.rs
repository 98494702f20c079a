//! The pulse, by which every host knows whether it is current without asking the committee.
//!
//! Twice a second each member seals its clock and its progress. Any f+1 such beats are a [`Pulse`], which
//! spreads like a certificate. A host *accepts* a pulse once it has everything that the pulse shows. It passes
//! the pulse on, and is current as of its time if it is *firm*. A pulse that shows more is a claim by its sender, from
//! whom the host pulls. Liars can therefore keep news from a host only by keeping firm pulses from it too, and the
//! host then [repairs](crate::repair) that by itself.

mod clock;
mod format;
mod member;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{Context, Height, HostId, Time};

use crate::config::{LEASE, POLL_COST, PULSE_GRACE, SLOT, SLOT_MS};
use crate::progress::NeighbourProgress;
pub(crate) use clock::FleetClock;
pub use format::{Beat, Pulse};
pub(crate) use member::Beats;

/// A peer's pulses that this host has yet to accept: the first, and the latest. With only the latest, a host
/// that always lags a little would never accept any.
struct Waiting {
    first: (Time, Pulse),
    latest: Option<(Time, Pulse)>,
}

#[derive(Default)]
pub(crate) struct Pulses {
    pub clock: FleetClock,
    pub beats: Beats,
    /// The rank after the last pulse that each neighbour has sent or been sent.
    pub progress: NeighbourProgress<u64>,
    newest: Option<Pulse>,
    /// When that arrived, or else when the host caught up. It is `None` until it has caught up.
    heard_at: Option<Time>,
    /// The slot of the newest firm pulse, and when that arrived or else when the host caught up.
    firm: (Option<u64>, Time),
    /// The greatest height in the newest firm pulse.
    pub firm_height: Option<Height>,
    /// The peers that have been given the newest pulse in an answer. The fleet's size bounds them.
    served: BTreeSet<HostId>,
    /// Whether the newest pulse arrived two slots ago. The host then gives it to nobody, since to a peer
    /// whose clock has fallen behind the fleet's it could look new.
    is_stale: bool,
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
    pub fn serve(&mut self, peer: HostId, rank: u64) -> Option<Pulse> {
        (self.would_serve(peer, rank) && self.served.insert(peer) && !self.is_stale)
            .then(|| self.newest.clone())?
    }

    pub fn would_serve(&self, peer: HostId, rank: u64) -> bool {
        self.next_rank() > rank && !self.served.contains(&peer)
    }

    /// The host is polling for a pulse that is overdue.
    pub fn on_overdue(&mut self, now: Time) {
        self.is_stale |= self.heard_at.is_some_and(|at| at + 2 * SLOT <= now);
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
        Some(hinted.map_or(overdue, |at| overdue.min((at + PULSE_GRACE).max(arrived + POLL_COST))))
    }

    /// Keeps a well-formed pulse of the sitting committee until the host has read its socket.
    pub fn keep(&mut self, now: Time, from: HostId, pulse: Pulse) {
        self.is_check_due = true;
        match self.waiting.get_mut(&from) {
            Some(waiting) => waiting.latest = Some((now, pulse)),
            None => drop(self.waiting.insert(from, Waiting { first: (now, pulse), latest: None })),
        }
    }

    /// The newest waiting pulse that the host has reached, with its sender and its time of arrival.
    /// Only that one need be checked.
    pub fn best_waiting(&mut self, cx: Context) -> Option<(HostId, Time, Pulse)> {
        let (first, epoch) = (self.next_rank(), cx.chain.committee().epoch());
        // A pulse that came from the future is dropped, since it would be old by the time that it looked new.
        let is_of_use = |(at, pulse): &(Time, Pulse)| {
            let is_timely = cx.now < *at + LEASE && !self.clock.is_in_future(*at, pulse.clock());
            pulse.epoch == epoch && pulse.rank() >= first && is_timely
        };
        self.waiting.retain(|_, waiting| {
            waiting.latest.take_if(|latest| !is_of_use(latest));
            is_of_use(&waiting.first)
                || waiting.latest.take().map(|it| waiting.first = it).is_some()
        });
        let all = self.waiting.iter().flat_map(|(&from, waiting)| {
            [&waiting.first].into_iter().chain(&waiting.latest).map(move |(at, it)| (from, *at, it))
        });
        let reached = all.filter(|(.., pulse)| pulse.is_reached(cx));
        let (from, at, best) = reached.max_by_key(|&(_, at, it)| (it.rank(), Reverse(at)))?;
        Some((from, at, best.clone()))
    }

    /// The peers that have sent a pulse as new as the host's own, and so need not be sent that.
    pub fn senders(&self) -> Vec<HostId> {
        let has_it = |waiting: &Waiting| {
            waiting.latest.as_ref().unwrap_or(&waiting.first).1.rank() + 1 >= self.next_rank()
        };
        self.waiting.iter().filter(|(_, waiting)| has_it(waiting)).map(|(&from, _)| from).collect()
    }

    pub fn has_waiting(&self, from: HostId) -> bool {
        self.waiting.contains_key(&from)
    }

    pub fn forget(&mut self, forger: HostId) {
        self.waiting.remove(&forger);
    }

    /// Takes a pulse that is checked, and that the host has reached.
    pub fn accept(&mut self, now: Time, arrived: Time, pulse: Pulse) {
        self.clock.has_passed(arrived, pulse.clock());
        if pulse.is_firm() {
            self.firm = (Some(pulse.slot()), arrived);
            self.firm_height = Some(pulse.highest().0);
        }
        self.served.clear();
        self.is_stale = false;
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
