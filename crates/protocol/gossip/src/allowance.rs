//! Gives peers more time while this host's own timers fire late.
//!
//! A host that has to wait for a core probably shares it with its parent and its neighbours, which are then as late. To
//! ask all of them for more copies would take the cores that they need to send the first. No peer can make a timer late,
//! and a host with a core to spare waits no longer than before.

use cordon_ledger::Time;

use crate::config::{
    ALLOWANCE_MAX, ALLOWANCE_PER_DELAY, PAUSE_MAX, PAUSE_PER_DELAY, TIMER_LATE_FROM,
};

#[derive(Default)]
pub(crate) struct Allowance {
    /// How much longer the host waits for its parent's copy or the next pulse, before it turns to other peers.
    pub extra: Time,
    /// How late the host's timers have lately been.
    delay: Time,
    /// When the first of those waits is to end.
    due: Option<Time>,
}

impl Allowance {
    pub fn expect_turn(&mut self, now: Time, due: Option<Time>) {
        self.due = due.filter(|&due| now < due);
    }

    pub fn on_turn(&mut self, now: Time) {
        let Some(delay) = self.due.take().and_then(|due| now.checked_sub(due)) else { return };
        self.delay /= 2;
        if delay >= TIMER_LATE_FROM {
            self.extra = (self.extra + delay * ALLOWANCE_PER_DELAY).min(ALLOWANCE_MAX);
            self.delay += delay / 2;
        }
    }

    pub fn on_firm_pulse(&mut self) {
        (self.extra, self.delay) = (Time::ZERO, self.delay / 2);
    }

    /// How much longer the host waits between two steps of a repair, which are its waves of grafts and its polls.
    pub fn pause(&self) -> Time {
        (self.delay * PAUSE_PER_DELAY).min(PAUSE_MAX)
    }
}
