//! The requests in flight, with a window for each peer and a fixed budget for those that go unanswered.
//!
//! A peer that has answered is *proven*. Its window grows with each prompt answer, shrinks with each slow one,
//! and halves with each timeout. A request to any other peer is a *probe*. It is paid for in advance, and refunded if
//! it is answered. Silent peers therefore draw a fixed rate of requests, and slow ones draw fewer than quick ones.

use std::collections::{BTreeMap, VecDeque};

use cordon_ledger::{HostId, Time};

/// However slow a peer has been, a request to it expires after this long.
const PATIENCE_MAX: Time = Time::from_secs(4);
/// This many expired requests are remembered, since their answers may still come. The oldest is forgotten first.
const LATE_MAX: usize = 128;
/// A peer that has sent something false is not asked for this long, so it can waste one check a minute.
const BAN_FOR: Time = Time::from_secs(60);
/// With this many peers on record, the one that was asked longest ago is forgotten.
const PEERS_MAX: usize = 256;

#[derive(Clone, Copy)]
pub struct Limits {
    /// The window of a peer that has never failed, before its first answer.
    pub first_window: usize,
    pub window_max: usize,
    /// The most requests in flight to all proven peers.
    pub requests_max: usize,
    /// A prompt answer takes no longer than this and the fleet's longest round trip.
    pub margin: Time,
    /// The budget holds this many timeouts, and gains one in each `timeout_cost`.
    pub timeouts_burst: u32,
    pub timeout_cost: Time,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    window: usize,
    /// The smoothed time that its answers take, if it is proven.
    pace: Option<Time>,
    /// When a timeout left it unproven, if it has not answered since.
    failed_at: Option<Time>,
    /// When a timeout last halved its window. Requests that were lost together count as one timeout.
    halved_at: Option<Time>,
    banned_until: Time,
    asked_at: Time,
}

struct Request<K> {
    peer: HostId,
    key: K,
    sent: Time,
    expires: Time,
    is_paid: bool,
}

/// `K` names what a request is for.
pub struct Fetcher<K> {
    limits: Limits,
    prompt: Time,
    peers: BTreeMap<HostId, Peer>,
    open: Vec<Request<K>>,
    late: VecDeque<Request<K>>,
    /// How many requests all proven peers may have. Slow answers shrink it, since this host's link may be the cause.
    window: usize,
    /// When the budget will be full again.
    paid_at: Time,
}

impl<K: PartialEq> Fetcher<K> {
    pub fn new(limits: Limits, round_trip: Time) -> Self {
        let (peers, open, late, paid_at) = Default::default();
        Self {
            limits,
            prompt: round_trip + limits.margin,
            peers,
            open,
            late,
            window: limits.requests_max,
            paid_at,
        }
    }

    fn peer(&self, host: HostId) -> Peer {
        let unknown = Peer { window: self.limits.first_window, ..Peer::default() };
        self.peers.get(&host).copied().unwrap_or(unknown)
    }

    fn set_peer(&mut self, host: HostId, peer: Peer) {
        self.peers.insert(host, peer);
        if self.peers.len() > PEERS_MAX
            && let Some((&oldest, _)) =
                self.peers.iter().min_by_key(|(_, it)| it.asked_at.max(it.banned_until))
        {
            self.peers.remove(&oldest);
        }
    }

    /// The requests in flight, each with its peer.
    pub fn requests(&self) -> impl Iterator<Item = (HostId, &K)> {
        self.open.iter().map(|request| (request.peer, &request.key))
    }

    /// The requests in flight, and those that have lately expired.
    pub fn unanswered(&self) -> impl Iterator<Item = &K> {
        self.open.iter().rev().chain(&self.late).map(|request| &request.key)
    }

    pub fn is_asking_for(&self, key: &K) -> bool {
        self.open.iter().any(|request| request.key == *key)
    }

    pub fn has_failed(&self, peer: HostId) -> bool {
        self.peer(peer).failed_at.is_some()
    }

    pub fn is_banned(&self, now: Time, peer: HostId) -> bool {
        now < self.peer(peer).banned_until
    }

    /// When the budget allows the next probe.
    pub fn next_probe(&self) -> Time {
        self.paid_at.saturating_sub(self.limits.timeout_cost * (self.limits.timeouts_burst - 1))
    }

    /// How many more requests a user should begin that picks its own peers. It is none while the budget is spent.
    pub fn room(&self, now: Time) -> usize {
        let spent = self
            .paid_at
            .saturating_sub(now)
            .as_nanos()
            .div_ceil(self.limits.timeout_cost.as_nanos());
        let left = u128::from(self.limits.timeouts_burst).saturating_sub(spent) as usize;
        self.window.saturating_sub(self.open.len()).min(left)
    }

    pub fn may_ask(&self, now: Time, host: HostId) -> bool {
        let peer = self.peer(host);
        // Probes are outside the common window, so slow liars who fill that cannot hide a quicker peer.
        let has_room = match peer.pace {
            Some(_) => self.open.iter().filter(|it| !it.is_paid).count() < self.window,
            None => self.next_probe() <= now,
        };
        has_room
            && peer.banned_until <= now
            && self.open.iter().filter(|it| it.peer == host).count() < peer.window
    }

    /// When it is next worth finding out whether `host` may be asked, if no answer comes first.
    pub fn may_ask_at(&self, now: Time, host: HostId) -> Option<Time> {
        let turns = [Some(self.next_probe()).filter(|&at| at > now), self.next_expiry()];
        if self.may_ask(now, host) { Some(now) } else { turns.into_iter().flatten().min() }
    }

    /// The best of `sources` that may be asked: the quickest that is proven, or else the first that has not
    /// failed, or else the one that failed longest ago.
    pub fn choose(&self, now: Time, sources: impl IntoIterator<Item = HostId>) -> Option<HostId> {
        let able = sources.into_iter().filter(|&host| self.may_ask(now, host));
        able.min_by_key(|&host| {
            let peer = self.peer(host);
            (peer.pace.unwrap_or(Time::MAX), peer.failed_at)
        })
    }

    /// Notes a request, if `host` may be asked. The caller must send it if this returns true.
    pub fn ask(&mut self, now: Time, host: HostId, key: K) -> bool {
        if !self.may_ask(now, host) {
            return false;
        }
        let peer = Peer { asked_at: now, ..self.peer(host) };
        let patience = (2 * peer.pace.unwrap_or_default()).min(PATIENCE_MAX).max(self.prompt);
        let mut request =
            Request { peer: host, key, sent: now, expires: now + patience, is_paid: false };
        if peer.pace.is_none() {
            self.pay(now, &mut request);
        }
        self.set_peer(host, peer);
        self.open.push(request);
        true
    }

    fn pay(&mut self, now: Time, request: &mut Request<K>) {
        if !std::mem::replace(&mut request.is_paid, true) {
            self.paid_at = self.paid_at.max(now) + self.limits.timeout_cost;
        }
    }

    /// Ends the request to `from` that `is_answered` picks, and returns its key. It may have expired.
    pub fn on_answer(
        &mut self,
        now: Time,
        from: HostId,
        is_answered: impl Fn(&K) -> bool,
    ) -> Option<K> {
        let is_it = |request: &Request<K>| request.peer == from && is_answered(&request.key);
        let request = match self.open.iter().position(is_it) {
            Some(at) => self.open.remove(at),
            None => self.late.remove(self.late.iter().position(is_it)?)?,
        };
        if request.is_paid {
            self.paid_at = self.paid_at.saturating_sub(self.limits.timeout_cost);
        }
        let (peer, took) = (self.peer(from), now.saturating_sub(request.sent).min(PATIENCE_MAX));
        let adapt = |window: usize, most| {
            if took <= self.prompt { (window + 1).min(most) } else { window.max(2) - 1 }
        };
        let window = adapt(peer.window, self.limits.window_max);
        self.window = adapt(self.window, self.limits.requests_max);
        let pace = Some(peer.pace.map_or(took, |pace| (3 * pace + took) / 4));
        self.set_peer(from, Peer { window, pace, failed_at: None, ..peer });
        Some(request.key)
    }

    /// Ends the requests whose time is up, and returns the peer of each.
    pub fn expire(&mut self, now: Time) -> Vec<HostId> {
        let mut peers = Vec::new();
        for mut request in Vec::from_iter(self.open.extract_if(.., |it| it.expires <= now)) {
            let peer = self.peer(request.peer);
            if peer.halved_at <= Some(request.sent) {
                self.pay(now, &mut request);
                let pace = peer.pace.map(|pace| pace.max(self.prompt / 2));
                self.set_peer(
                    request.peer,
                    Peer { window: peer.window / 2, pace, halved_at: Some(now), ..peer },
                );
                if peer.window < 2 || pace.is_none() {
                    self.demote(now, request.peer);
                }
            }
            peers.push(request.peer);
            self.late.truncate(LATE_MAX - 1);
            self.late.push_front(request);
        }
        peers
    }

    /// Puts `host` behind all the others, because its answers are of no use.
    pub fn demote(&mut self, now: Time, host: HostId) {
        self.set_peer(
            host,
            Peer { window: 1, pace: None, failed_at: Some(now), ..self.peer(host) },
        );
    }

    /// Forgets the requests to a peer that has sent something false, and leaves it alone for a while.
    pub fn ban(&mut self, now: Time, host: HostId) {
        self.open.retain(|request| request.peer != host);
        self.late.retain(|request| request.peer != host);
        self.set_peer(host, Peer { banned_until: now + BAN_FOR, ..self.peer(host) });
        self.demote(now, host);
    }

    /// Forgets requests, at no cost to their peers.
    pub fn cancel(&mut self, is_void: impl Fn(HostId, &K) -> bool) {
        self.open.retain(|request| !is_void(request.peer, &request.key));
    }

    pub fn next_expiry(&self) -> Option<Time> {
        self.open.iter().map(|request| request.expires).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Limits = Limits {
        first_window: 1,
        window_max: 16,
        requests_max: 32,
        margin: Time::from_millis(100),
        timeouts_burst: 8,
        timeout_cost: Time::from_millis(100),
    };

    /// How many requests each of twenty peers gets in 10 s, from a user that always wants more. `takes` gives
    /// the milliseconds after which a peer answers.
    fn requests(takes: impl Fn(u32) -> Option<u64>) -> [usize; 20] {
        let (mut fetcher, mut counts, mut keys) = (Fetcher::new(LIMITS, Time::ZERO), [0; 20], 0..);
        let mut answers = BTreeMap::<u64, Vec<(HostId, Option<u64>)>>::new();
        for ms in 0..10_000 {
            let now = Time::from_millis(ms);
            for (peer, key) in answers.remove(&ms).unwrap_or_default() {
                assert!(fetcher.on_answer(now, peer, |it| *it == key).is_some());
                assert!(fetcher.on_answer(now, peer, |it| *it == key).is_none());
            }
            fetcher.expire(now);
            while let Some(peer) = fetcher.choose(now, (0..20).map(HostId)) {
                let key = keys.next();
                assert!(fetcher.ask(now, peer, key));
                counts[peer.0 as usize] += 1;
                takes(peer.0)
                    .into_iter()
                    .for_each(|it| answers.entry(ms + it).or_default().push((peer, key)));
            }
        }
        counts
    }

    #[test]
    fn silent_peers_share_a_fixed_budget_evenly() {
        let counts = requests(|_| None);
        assert!(
            counts.iter().sum::<usize>() <= 8 + 100 && counts.iter().all(|&it| it >= 5),
            "{counts:?}"
        );
    }

    #[test]
    fn the_slower_the_peers_are_the_fewer_requests_they_get() {
        let sums = [10, 100, 300, 1000].map(|ms| requests(|_| Some(ms)).iter().sum::<usize>());
        assert!(sums.is_sorted_by(|quicker, slower| quicker > slower), "{sums:?}");
    }

    #[test]
    fn liars_that_answer_just_in_time_or_just_too_late_do_not_hide_a_quick_peer() {
        for lie in [None, Some(99), Some(101), Some(3000)] {
            let counts = requests(|peer| if peer == 19 { Some(10) } else { lie });
            assert!(counts[19] > 12_000, "{lie:?}: {counts:?}");
        }
    }
}
