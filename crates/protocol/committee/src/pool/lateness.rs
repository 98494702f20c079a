//! Measures how late other members' proofs arrive, so that a busy member does not ask for more copies.
//!
//! A member cannot tell a silent source from answers that wait in a queue. If it always asked others
//! after a round trip, their copies would lengthen those queues, and it would ask still more.

use std::collections::BTreeMap;

use cordon_ledger::{Context, Entry, Seat, Time};

use crate::config::{BUSY_FOR, LATENESS_KEPT_FOR, REPLAY_SLACK, proof_resend_wait};

#[derive(Default)]
pub(super) struct Lateness {
    /// For each seat, the one request that is being timed, and when it was last sent.
    timed: BTreeMap<Seat, (Entry, Time)>,
    /// For each seat, by how much its last timed answer overran a round trip, and when it came.
    samples: BTreeMap<Seat, (Time, Time)>,
    /// When each seat's last answer was due, or came late. A seat that has answered in time is not here.
    busy_since: BTreeMap<Seat, Time>,
}

impl Lateness {
    pub fn on_asked(&mut self, cx: Context, seat: Seat, entries: &[Entry]) {
        let now = cx.now;
        self.busy_since.insert(seat, now + cx.chain.fleet().genesis().round_trip);
        match self.timed.get_mut(&seat) {
            // The first answer may have been lost, which is no reason to wait longer.
            Some((entry, asked)) if entries.contains(entry) => *asked = now,
            Some((_, asked)) if now < *asked + LATENESS_KEPT_FOR => {}
            _ => self.timed.extend(entries.first().map(|entry| (seat, (entry.clone(), now)))),
        }
    }

    pub fn on_answer(&mut self, cx: Context, seat: Seat, entry: &Entry) {
        if let Some(&(_, asked)) = self.timed.get(&seat).filter(|timed| timed.0 == *entry) {
            let late = (cx.now - asked).saturating_sub(cx.chain.fleet().genesis().round_trip);
            self.timed.remove(&seat);
            self.samples.insert(seat, (late, cx.now));
            if late <= REPLAY_SLACK {
                self.busy_since.remove(&seat);
            } else {
                self.busy_since.insert(seat, cx.now);
            }
        }
    }

    /// Whether the seat has just answered in time. That lasts until each wanted entry has been looked at again.
    pub fn is_prompt(&self, cx: Context, seat: Seat) -> bool {
        let lasts = proof_resend_wait(cx.chain.fleet().genesis().round_trip, 1);
        self.samples
            .get(&seat)
            .is_some_and(|&(late, at)| late <= REPLAY_SLACK && cx.now <= at + lasts)
    }

    pub fn is_busy(&self, now: Time, seat: Seat) -> bool {
        self.busy_since.get(&seat).is_some_and(|&since| now < since + BUSY_FOR)
    }

    /// How late the recent answers of f+1 seats were. One of those is correct, but it may have been late only once.
    pub fn of_weak_quorum(&self, cx: Context) -> Time {
        let recent = self.samples.values().filter(|(_, at)| cx.now < *at + LATENESS_KEPT_FOR);
        let mut all = Vec::from_iter(recent.map(|&(late, _)| late));
        all.sort();
        let rank = cx.chain.committee().weak_quorum() - 1;
        all.into_iter().nth_back(rank).unwrap_or_default().min(LATENESS_KEPT_FOR)
    }
}
