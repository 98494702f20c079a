//! The one rule for a crowded machine: time that a host spends waiting for a core is not time that it has waited for a peer.
//!
//! Such a host probably shares the core with its parent, which is then as late. To ask for more copies would take the
//! time that the parent needs to send the first. So the clock of every repair stands still while a timer is late, and
//! the host never takes two steps of a repair in one turn. No peer can make a timer late.

use cordon_ledger::Time;

use crate::config::{PARENTS_TURN_MAX, TIMER_LATE_FROM};

#[derive(Default)]
pub(crate) struct Patience {
    /// How much later each step of a repair is due. It starts afresh with each firm pulse.
    pub extra: Time,
    /// When the next step is due.
    due: Option<Time>,
}

impl Patience {
    pub fn expect_turn(&mut self, now: Time, due: Option<Time>) {
        self.due = due.filter(|&due| now < due);
    }

    pub fn on_turn(&mut self, now: Time) {
        let late = self.due.take().and_then(|due| now.checked_sub(due));
        if let Some(late) = late.filter(|&late| late >= TIMER_LATE_FROM) {
            // The parent may be behind this host in the queue for the core, so the first step waits as long again.
            let parents_turn = late.min(PARENTS_TURN_MAX) * u32::from(self.extra.is_zero());
            self.extra += late + parents_turn;
        }
    }
}
