//! Tells a fresh datagram from one that an attacker has recorded and sent again, with no handshake.
//!
//! A sender puts the time on each datagram, and its timestamps for one peer only ever rise. The
//! receiver accepts each timestamp once. It also refuses every timestamp from before its own start,
//! because it cannot know what it accepted before then. TLS 1.3 has a similar rule for early data
//! (RFC 8446, section 8.2).

use std::collections::VecDeque;

use crate::limits::{REPLAY_WINDOW, REPLAY_WINDOW_MAX};

/// Nanoseconds since 1970.
pub(crate) type Timestamp = u64;

/// The timestamps that have been accepted from one peer.
pub(crate) struct ReplayWindow {
    /// No timestamp up to and including this one is accepted.
    floor: Timestamp,
    /// The accepted timestamps above the floor, in ascending order.
    recent: VecDeque<Timestamp>,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Freshness {
    Fresh,
    Duplicate,
    /// Either the datagram was recorded and sent again, or the sender's clock is behind.
    TooOld,
}

impl ReplayWindow {
    pub fn above(floor: Timestamp) -> Self {
        Self { floor, recent: VecDeque::new() }
    }

    /// Every timestamp greater than this one is fresh.
    pub fn highest(&self) -> Timestamp {
        self.recent.back().copied().unwrap_or(self.floor)
    }

    /// Says whether the timestamp is fresh, and records it if so.
    pub fn admit(&mut self, timestamp: Timestamp) -> Freshness {
        if timestamp <= self.floor {
            return Freshness::TooOld;
        }
        // Nearly every datagram is its sender's latest, and a search would miss the cache several times.
        let found = match timestamp > self.highest() {
            true => Err(self.recent.len()),
            false => self.recent.binary_search(&timestamp),
        };
        let Err(place) = found else { return Freshness::Duplicate };
        self.recent.insert(place, timestamp);
        if self.recent.len() == REPLAY_WINDOW_MAX {
            self.floor = self.recent.pop_front().unwrap_or(self.floor);
        }
        Freshness::Fresh
    }

    pub fn is_wide(&self) -> bool {
        self.recent.len() > REPLAY_WINDOW
    }

    pub fn narrow(&mut self) {
        let excess = self.recent.len().saturating_sub(REPLAY_WINDOW);
        self.floor = self.recent.drain(..excess).next_back().unwrap_or(self.floor);
        self.recent.shrink_to_fit();
    }
}
