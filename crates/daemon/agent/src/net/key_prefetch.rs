//! Chooses the peers whose link keys are derived before their first datagram arrives.
//!
//! Deriving a key takes 50 to 100 µs, so the engine derives only a few in each turn.

use std::collections::VecDeque;
use std::ops::Range;

use cordon_ledger::{Fleet, HostId, Time};

use crate::limits::{
    PREFETCH_DELAY_MS, PREFETCH_KEYS_PER_TURN, PREFETCH_REQUESTED_INTERVAL, PREFETCH_REQUESTED_MAX,
    PREFETCH_ROSTER_INTERVAL,
};

#[derive(Default)]
pub(crate) struct KeyPrefetch {
    /// The peers that the protocol expects to talk to. They go before the roster.
    requested: VecDeque<HostId>,
    /// On a member, the positions in the roster whose keys have yet to be derived. Otherwise each
    /// sender in a storm of reports would cost a derivation while the real candidate waited.
    roster: Range<u32>,
    due: Time,
}

impl KeyPrefetch {
    pub fn request(&mut self, now: Time, peers: Vec<HostId>) {
        self.requested.extend(peers);
        self.requested.drain(..self.requested.len().saturating_sub(PREFETCH_REQUESTED_MAX));
        self.due = now + Time::from_millis(rand::random_range(PREFETCH_DELAY_MS));
    }

    /// Sets how many hosts of the roster to derive keys for: all on a member, and none elsewhere.
    pub fn set_roster(&mut self, hosts: u32) {
        self.roster = self.roster.start.min(hosts)..hosts;
    }

    /// The peers whose keys to derive in this turn.
    pub fn take(&mut self, now: Time, fleet: &Fleet) -> Vec<HostId> {
        if now < self.due {
            return Vec::new();
        }
        if self.requested.is_empty() {
            self.due = now + PREFETCH_ROSTER_INTERVAL;
            return self
                .roster
                .by_ref()
                .take(PREFETCH_KEYS_PER_TURN)
                .map(|at| fleet.nth(at))
                .collect();
        }
        self.due = now + PREFETCH_REQUESTED_INTERVAL;
        self.requested.drain(..self.requested.len().min(PREFETCH_KEYS_PER_TURN)).collect()
    }

    /// When the engine should wake to derive more keys. A single turn's worth needs no timer,
    /// because a pulse or a poll wakes the engine within a second anyway.
    pub fn next_tick(&self) -> Option<Time> {
        (self.requested.len() > PREFETCH_KEYS_PER_TURN || !self.roster.is_empty())
            .then_some(self.due)
    }
}
