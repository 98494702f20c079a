//! Decides which hosts run a detector for each service: one in 32 of those that run it, and at least one.
//!
//! Every host has a secret ticket for each service, which changes each hour. A host whose ticket is in
//! the lowest 32nd detects. So does a host that knows of no other detector. The detector with the lowest
//! ticket keeps the rest from doing that, with a beacon that names no host, and that each host passes to
//! a few others. A host therefore sends and receives as much in a fleet of any size.
//!
//! Each enrolled build counts as a service of its own here, since it may have bugs of its own: see [`post`].
//!
//! A host that could get no signature for what it finds is *unfit*. Its beacons hold back only other unfit hosts, so
//! that a fit host replaces it, and so that the loss of the committee does not make every server a detector.
//!
//! A liar's beacon can silence the volunteers, but not the one in 32. So each half of the fleet holds an election of its
//! own: see [`share_an_election`]. `journal/decisions/choosing-detectors.md` has the other options. This file does no I/O
//! and has no clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cordon_host::Beacon;
use cordon_ledger::{BuildId, Digest, HostId, RateLimiter, Time};

/// One host in this many detects, whatever it hears.
const SHARE: u64 = 32;
const TERM: Duration = Duration::from_secs(3600);
/// A detector renews its beacon this often, or once for each [`RENEWAL_PER_POST`] if that is longer.
const RENEW_EVERY: Duration = Duration::from_secs(10);
/// Every host passes on every post's beacon, and may send 20 a second. Renewals take 14 of those.
const RENEWAL_PER_POST: Duration = Duration::from_millis(70);
/// A host misses one round in 50 with four receivers, so three lost rounds almost always mean a dead detector.
const ROUNDS_PER_LIFE: f64 = 3.5;
pub(crate) const RECEIVERS: usize = 4;
/// When a beacon ends, each host waits for its ticket's share of this before it volunteers. The first
/// volunteer's beacon then reaches most of the others in time.
const VOLUNTEER_WITHIN: Duration = Duration::from_secs(3);
/// A host sends at most two messages a second, after a burst of 20, whatever liars tell it.
const MESSAGE_COST: Duration = Duration::from_millis(500);
const MESSAGE_BURST: Duration = Duration::from_secs(10);
/// This many beacons fit one datagram.
const BEACONS_PER_MESSAGE: usize = 10;
/// A host remembers this many ends of beacons, or one for each post if that is more.
const WITHDRAWALS_KEPT: usize = 64;
/// No clock gives such a stamp, and one that followed it could soon grow no further.
const FIRST_FORGED_STAMP: u64 = 1 << 63;

/// The name under which a server stands. The servers of a service that run no enrolled build stand together.
pub(crate) fn post(service: &str, build: Option<BuildId>) -> String {
    build.map_or_else(|| service.to_owned(), |build| format!("{service}/{}", build.0))
}

/// The name under which a server also stands after a crash. Only the volunteers of that election detect, so that an attack
/// which crashes every server slows down two more at most.
pub(crate) fn after_crash(post: &str) -> String {
    format!("{post}{AFTER_CRASH}")
}

/// No service's name has this.
pub(crate) const AFTER_CRASH: char = '!';
/// Many hosts may crash and volunteer at once, so each waits this long for a better one's beacon.
const CRASH_VOLUNTEER_WAIT: Duration = Duration::from_millis(700);

/// Whether two hosts exchange beacons. Links prove the sender, so a liar can reach only its own half.
pub(crate) fn share_an_election(one: HostId, other: HostId) -> bool {
    one.0 % 2 == other.0 % 2
}

/// The tickets from this one up are those of unfit hosts. They keep their order among themselves.
const FIRST_UNFIT: u64 = u64::MAX << 32;

fn as_unfit(ticket: u64) -> u64 {
    FIRST_UNFIT | ticket >> 32
}

/// The part of a ticket that its holder changes if another host has withdrawn it. It hardly affects the ticket's rank.
const SALT: u64 = (1 << 16) - 1;

/// The lowest ticket that has been heard for a service.
#[derive(Clone, Copy)]
struct Heard {
    ticket: u64,
    stamp: u64,
    until: Time,
}

impl Heard {
    fn beacon(self, now: Time, service: &str) -> Beacon {
        let Self { ticket, stamp, until } = self;
        Beacon { service: service.to_owned(), ticket, stamp, life: until.saturating_sub(now) }
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum News {
    Withdrawal,
    Renewal,
}

/// This host's own candidacy for a service.
#[derive(Default)]
struct Candidacy {
    /// It is `None` until the first tick.
    ticket: Option<u64>,
    salt: u64,
    is_chosen: bool,
    /// When it was chosen, and whether that is long enough ago for a server that has crashed.
    chosen_at: Option<Time>,
    is_settled: bool,
    renew_at: Time,
    /// Since when this host has been fit, and the best beacon that it knows has not.
    outranks_since: Option<Time>,
}

pub(crate) struct Election {
    /// The tickets come from this, so that a restarted agent knows its own beacon.
    secret: [u8; 32],
    wanted: BTreeSet<String>,
    /// A change takes effect at the next [`Self::tick`].
    pub is_fit: bool,
    /// The posts for which it is unfit even so, because their builds do not start in its sandbox.
    pub cannot_replay: BTreeSet<String>,
    candidacies: BTreeMap<String, Candidacy>,
    heard: BTreeMap<String, Heard>,
    /// The latest withdrawals, and beacons that have lapsed. A host that missed one would otherwise spread the old beacon again.
    withdrawals: VecDeque<Beacon>,
    /// What has yet to be passed on for each service, and since when.
    news: BTreeMap<(String, News), (Time, Heard)>,
    ticked_at: Time,
    sending: RateLimiter,
    correcting: RateLimiter,
}

impl Election {
    pub fn new(secret: [u8; 32]) -> Self {
        let (wanted, cannot_replay, candidacies, heard, withdrawals, news) = Default::default();
        let sending = RateLimiter::new(MESSAGE_BURST);
        Self {
            secret,
            is_fit: true,
            cannot_replay,
            wanted,
            candidacies,
            heard,
            withdrawals,
            news,
            ticked_at: Time::ZERO,
            sending,
            correcting: sending,
        }
    }

    /// Sets the services for which this host has a server that could detect. Returns whether that
    /// is a change, which needs a [`Self::tick`].
    pub fn stand(&mut self, services: BTreeSet<String>) -> bool {
        std::mem::replace(&mut self.wanted, services) != self.wanted
    }

    /// A host that has only just stood counts as chosen unless it has heard a beacon. The first server
    /// of a service therefore detects from its first request.
    pub fn is_chosen(&self, service: &str) -> bool {
        if service.ends_with(AFTER_CRASH) {
            return self.candidacies.get(service).is_some_and(|it| it.is_settled);
        }
        self.candidacies.get(service).map_or(!self.heard.contains_key(service), |it| it.is_chosen)
    }

    /// Takes a peer's beacons, for enrolled services. Returns those that the peer should have had instead.
    pub fn on_beacons(&mut self, now: Time, beacons: impl Iterator<Item = Beacon>) -> Vec<Beacon> {
        let beacons = beacons.take(BEACONS_PER_MESSAGE);
        let better: Vec<_> = beacons.filter_map(|beacon| self.on_beacon(now, beacon)).collect();
        if better.is_empty() || self.correcting.admit(now, MESSAGE_COST) {
            better
        } else {
            Vec::new()
        }
    }

    fn on_beacon(&mut self, now: Time, beacon: Beacon) -> Option<Beacon> {
        let Beacon { ref service, ticket, stamp, life } = beacon;
        let ends_it =
            |end: &&Beacon| (&end.service, end.ticket) == (service, ticket) && end.stamp >= stamp;
        if let Some(withdrawal) = self.withdrawals.iter().find(ends_it) {
            return (!life.is_zero()).then(|| withdrawal.clone());
        }
        match self.heard.get(service) {
            _ if life.is_zero() => self.withdraw(now, beacon),
            Some(known) if known.ticket == ticket && known.stamp >= stamp => {}
            Some(known) if known.ticket < ticket && known.until > now => {
                return Some(known.beacon(now, service));
            }
            _ => {
                self.hear(now, service, Heard { ticket, stamp, until: now + life.min(self.life()) })
            }
        }
        None
    }

    /// Call this at least once a second. `date` is the time since 1970. Returns whether any
    /// [`Self::is_chosen`] may have changed, and the beacons for [`RECEIVERS`] random hosts.
    pub fn tick(&mut self, now: Time, date: Time) -> (bool, Vec<Beacon>) {
        // A host that was paused meanwhile will pass these on as if they were new.
        let since = std::mem::replace(&mut self.ticked_at, now);
        let lapsed = self.heard.iter().filter(|it| since < it.1.until && it.1.until <= now);
        for ended in Vec::from_iter(lapsed.map(|(service, heard)| heard.beacon(now, service))) {
            self.remember_end(ended);
        }
        let services: Vec<_> = self.wanted.iter().chain(self.candidacies.keys()).cloned().collect();
        let mut has_changed = false;
        for service in services {
            let was_chosen = self.is_chosen(&service);
            self.review(now, date, &service);
            has_changed |= was_chosen != self.is_chosen(&service);
        }
        self.heard.retain(|_, heard| now <= heard.until + VOLUNTEER_WITHIN);
        if self.news.is_empty() || !self.sending.admit(now, MESSAGE_COST) {
            return (has_changed, Vec::new());
        }
        // The oldest news goes first, so that no post waits for ever.
        let mut oldest = Vec::from_iter(self.news.iter().map(|(key, it)| (it.0, key)));
        oldest.sort();
        let oldest = Vec::from_iter(oldest.iter().take(BEACONS_PER_MESSAGE).map(|it| it.1.clone()));
        let take = |key| Some(self.news.remove(&key)?.1.beacon(now, &key.0));
        (has_changed, oldest.into_iter().filter_map(take).collect())
    }

    fn renewal_period(&self) -> Duration {
        RENEW_EVERY.max(RENEWAL_PER_POST * self.heard.len() as u32)
    }

    fn life(&self) -> Duration {
        self.renewal_period().mul_f64(ROUNDS_PER_LIFE)
    }

    fn review(&mut self, now: Time, date: Time, service: &str) {
        let drawn = self.ticket(date, service);
        let is_fit = self.is_fit && !self.cannot_replay.contains(service);
        let mut own = self.candidacies.remove(service).unwrap_or_default();
        let known = self.heard.get(service).copied();
        // Nobody takes a withdrawn ticket's beacons, so every other host would volunteer.
        if own.is_chosen && known.is_some_and(|it| Some(it.ticket) == own.ticket && it.until <= now)
        {
            let salt = Digest::of("cordon ticket salt", &(self.secret, date, own.salt));
            (own.salt, own.renew_at) = (salt.word(0) & SALT, now);
        }
        let ticket = if is_fit { drawn ^ own.salt } else { as_unfit(drawn) ^ own.salt };
        let ticket = self.wanted.contains(service).then_some(ticket);
        // A stamp must grow even if the wall clock goes back.
        let last = known.filter(|it| it.stamp < FIRST_FORGED_STAMP);
        let stamp = last.map_or(0, |it| it.stamp + 1).max(date.as_millis() as u64);
        if let Some(old) = own.ticket.filter(|&old| own.is_chosen && Some(old) != ticket) {
            self.withdraw(now, Heard { ticket: old, stamp, until: now }.beacon(now, service));
        }
        let Some(ticket) = ticket else { return };

        let is_own =
            |known: &Heard| [drawn, as_unfit(drawn)].iter().any(|it| it ^ known.ticket <= SALT);
        let mut rival = self.heard.get(service).copied().filter(|known| !is_own(known));
        // To a fit host, an unfit one's beacon ends at the moment when it first meets it.
        let unfit = rival.as_mut().filter(|rival| is_fit && rival.ticket >= FIRST_UNFIT);
        own.outranks_since = unfit.map(|rival| {
            rival.until = rival.until.min(own.outranks_since.unwrap_or(now));
            rival.until
        });
        let is_lowest = rival.is_none_or(|rival| rival.until <= now || ticket < rival.ticket);
        let turn = VOLUNTEER_WITHIN.mul_f64(drawn as f64 / u64::MAX as f64);
        let volunteers = rival.is_none_or(|rival| rival.until + turn <= now);
        // At the end of its term a detector carries on until it hears of another.
        let is_drawn = ticket <= u64::MAX / SHARE && !service.ends_with(AFTER_CRASH);
        own.is_chosen = is_drawn || volunteers || (own.is_chosen && is_lowest);
        own.chosen_at = own.is_chosen.then(|| own.chosen_at.unwrap_or(now));
        own.is_settled = own.chosen_at.is_some_and(|at| at + CRASH_VOLUNTEER_WAIT <= now);
        let waits_for_successor = rival.is_some_and(|rival| rival.until <= now) && !volunteers;
        let is_due = rival.is_some() || own.renew_at <= now;
        if own.is_chosen && is_lowest && is_due && !waits_for_successor {
            own.renew_at = now + self.renewal_period();
            self.hear(now, service, Heard { ticket, stamp, until: now + self.life() });
        }
        self.candidacies.insert(service.to_owned(), Candidacy { ticket: Some(ticket), ..own });
    }

    /// Each host's terms begin at a secret moment of its own, so that detectors change a few at a time.
    fn ticket(&self, date: Time, service: &str) -> u64 {
        let draw = |term: u64| {
            let input = [&term.to_le_bytes(), service.as_bytes()].concat();
            u64::from_le_bytes(blake3::keyed_hash(&self.secret, &input).as_bytes().as_chunks().0[0])
        };
        draw((date.as_secs() + draw(u64::MAX) % TERM.as_secs()) / TERM.as_secs())
    }

    fn hear(&mut self, now: Time, service: &str, heard: Heard) {
        self.heard.insert(service.to_owned(), heard);
        self.note_news(now, (service.to_owned(), News::Renewal), heard);
    }

    /// Newer news of a post keeps the older's place in the queue.
    fn note_news(&mut self, now: Time, key: (String, News), heard: Heard) {
        self.news.entry(key).or_insert((now, heard)).1 = heard;
    }

    fn withdraw(&mut self, now: Time, withdrawal: Beacon) {
        let ended = Heard { ticket: withdrawal.ticket, stamp: withdrawal.stamp, until: now };
        if let Some(known) = self.heard.get_mut(&withdrawal.service)
            && known.ticket == ended.ticket
            && known.stamp <= ended.stamp
        {
            *known = Heard { until: known.until.min(now), ..ended };
        }
        self.note_news(now, (withdrawal.service.clone(), News::Withdrawal), ended);
        self.remember_end(withdrawal);
    }

    fn remember_end(&mut self, ended: Beacon) {
        self.withdrawals.retain(|known| *known != ended);
        self.withdrawals.truncate(WITHDRAWALS_KEPT.max(self.heard.len()) - 1);
        self.withdrawals.push_front(ended);
    }
}

#[cfg(test)]
mod tests;
