//! Gives peers more time while this host's own timers fire late.
//!
//! A host that has to wait for a core probably shares it with its parent and its neighbours, which are then as late. To
//! ask all of them for more copies would take the cores that they need to send the first. No peer can make a timer late,
//! and a host with a core to spare waits no longer than before.

use cordon_ledger::Time;

use crate::config::{ALLOWANCE_MAX, ALLOWANCE_PER_DELAY, TIMER_LATE_FROM};

#[derive(Default)]
pub(crate) struct Allowance {
    /// How much longer the host waits for its parent's copy or the next pulse, before it turns to other peers.
    pub extra: Time,
    /// When the first of those waits is to end.
    due: Option<Time>,
}

impl Allowance {
    pub fn expect_turn(&mut self, now: Time, due: Option<Time>) {
        self.due = due.filter(|&due| now < due);
    }

    pub fn on_turn(&mut self, now: Time) {
        let delay = self.due.take().map_or(Time::ZERO, |due| now.saturating_sub(due));
        if delay >= TIMER_LATE_FROM && !cordon_ledger::trial('F') {
            self.extra = (self.extra + delay * ALLOWANCE_PER_DELAY).min(ALLOWANCE_MAX);
        }
    }
}
