//! Keeps a stream of blocks far enough apart for the fleet to take them.
//!
//! Every host pays for each block, however few entries it has. Traitors who release true bugs one
//! by one could otherwise have blocks made faster than they can be delivered, and the delay would
//! grow without end. A block after a quiet time goes at once, the next half a gap later, and
//! the rest a whole gap apart. What arrives meanwhile shares a block.

use cordon_ledger::{Budget, Time};

/// What a case can wait, and still have time for a view change within its second.
const GAP_MAX: Time = Time::from_millis(450);

#[derive(Clone, Copy)]
pub struct Spacing {
    gap: Time,
    budget: Budget,
}

impl Spacing {
    /// `lag` is how much longer a block takes to cross a datacenter than where each host has a
    /// machine of its own. Such a fleet keeps up with any committee.
    pub fn new(lag: Time) -> Self {
        let gap = (lag * 5 / 2).min(GAP_MAX);
        Self { gap, budget: Budget::new(gap / 2) }
    }

    /// Returns when the next height may begin. A catch-up runs up no debt.
    ///
    /// A case that has been `waiting_since` the last height began has served that much of its gap.
    /// Otherwise a height that took several rounds would cost it those and a gap as well.
    pub(crate) fn on_installed(&mut self, now: Time, waiting_since: Option<Time>) -> Time {
        self.budget.admit(now, self.gap);
        let spaced = self.budget.allowed_from();
        waiting_since.map_or(spaced, |since| spaced.min(since + self.gap))
    }
}
