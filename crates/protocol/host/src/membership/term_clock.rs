//! Counts the time since the last draw, in a way that outlasts restarts and trusts no wall clock.
//!
//! A host counts from when it saw the draw. A member also saves its count now and then, and tells
//! the other members. A member that has restarted continues from the count on its disk, or from the
//! count that f+1 members have reached if that is higher. One of those members is correct, so
//! traitors cannot make a term pass sooner than the clock of some correct host does.

use std::collections::BTreeMap;

use cordon_ledger::{Context, HostId, Time};

use crate::interface::{Action, Message, Record, TermAge};
use crate::limits::{TERM_AGE_PRECISION, TERM_AGE_SAVES};

pub(crate) struct TermClock {
    /// The age as it was at the time `at`.
    known: TermAge,
    at: Time,
    /// The latest age that each member has given for this draw.
    claims: BTreeMap<HostId, Time>,
    started: Time,
    /// When the count is next saved and announced. `None` while the host has no seat.
    announce_at: Option<Time>,
}

impl TermClock {
    pub fn new(cx: Context, saved: TermAge) -> Self {
        let (at, claims) = (cx.now, BTreeMap::new());
        let mut clock = Self { known: saved, at, claims, started: cx.now, announce_at: None };
        clock.follow_log(cx);
        clock
    }

    pub fn age(&self, now: Time) -> Time {
        self.known.age.saturating_add(now - self.at)
    }

    fn reading(&self, now: Time) -> TermAge {
        TermAge { draw: self.known.draw, age: self.age(now) }
    }

    /// Starts the count again if the log has a new draw that [begins a term](cordon_ledger::Chain::terms).
    pub fn follow_log(&mut self, cx: Context) {
        if self.known.draw != cx.chain.terms() {
            (self.known, self.at) = (TermAge { draw: cx.chain.terms(), age: Time::ZERO }, cx.now);
            self.claims.clear();
        }
    }

    /// Takes another member's count. If that is behind this host's, replies with this host's.
    pub fn on_claim(&mut self, cx: Context, from: HostId, claim: TermAge, out: &mut Vec<Action>) {
        let committee = cx.chain.committee();
        if claim.draw != self.known.draw || !committee.has(from) || !committee.has(cx.me) {
            return;
        }
        self.claims.retain(|&host, _| committee.has(host));
        self.claims.insert(from, claim.age);
        let mut ages: Vec<Time> = self.claims.values().copied().collect();
        ages.sort_unstable_by(|a, b| b.cmp(a));
        if let Some(&age) = ages.get(committee.weak_quorum() - 1)
            && age > self.age(cx.now)
        {
            (self.known.age, self.at) = (age, cx.now);
        }
        let transit = cx.chain.fleet().genesis().round_trip;
        if claim.age.saturating_add(transit + TERM_AGE_PRECISION) < self.age(cx.now) {
            out.push(Action::send([from], Message::TermAge(self.reading(cx.now))));
        }
    }

    /// Saves and announces a member's count when that is due.
    pub fn advance(&mut self, cx: Context, seated: bool, out: &mut Vec<Action>) {
        if !seated {
            self.announce_at = None;
        } else if self.announce_at.is_none_or(|at| at <= cx.now) {
            let (term, reading) = (cx.chain.fleet().genesis().rotate_every, self.reading(cx.now));
            // The wait doubles after a start, so a run loses at most half of its own time.
            let wait = (cx.now - self.started).min(term / TERM_AGE_SAVES).max(TERM_AGE_PRECISION);
            self.announce_at = Some(cx.now + wait);
            if reading.age < term + wait {
                out.push(Action::Save(Record::TermAge(reading)));
            }
            out.push(Action::send(cx.chain.committee().others(cx.me), Message::TermAge(reading)));
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.announce_at
    }
}
