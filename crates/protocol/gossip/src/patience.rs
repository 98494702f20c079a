//! The one rule for a crowded machine: time that a host spends waiting for a core is not time that it has waited for a peer.
//!
//! Such a host probably shares the core with its parent, which is then as late. To ask for more copies would take the
//! time that the parent needs to send the first. So the clock of every repair stands still while a timer is late, and
//! the host never takes two steps of a repair in one turn. No peer can make a timer late.
//!
//! A full machine serves a host promptly at times, and keeps it waiting at others. So the host also remembers how long it
//! has lately waited, and allows as long for each hop to it. `journal/decisions/remembering-lateness.md` has the counts.

use cordon_ledger::Time;

use crate::config::{
    LATE_HOPS, LATENESS_GROWTH, LATENESS_HALF_LIFE, LATENESS_MAX, LATENESS_OF_ONE_STALL,
    PARENTS_TURN_MAX, STARVED_FROM, TIMER_LATE_FROM,
};

#[derive(Default)]
pub(crate) struct Patience {
    /// How much later each step of a repair is due. It starts afresh with each firm pulse.
    pub extra: Time,
    /// Whether a timer has been late since that pulse.
    has_waited: bool,
    /// How long the host had lately waited for a core, when it last did so.
    lateness: Time,
    waited_at: Time,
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
            let is_first = !std::mem::replace(&mut self.has_waited, true);
            self.extra += late + late.min(PARENTS_TURN_MAX) * u32::from(is_first);
            let before = self.lateness(now - late);
            let most = (before * LATENESS_GROWTH).clamp(LATENESS_OF_ONE_STALL, LATENESS_MAX);
            (self.lateness, self.waited_at) = (before.max(late.min(most)), now);
        }
    }

    pub fn on_firm_pulse(&mut self, now: Time) {
        (self.extra, self.has_waited) = (self.lateness(now) * LATE_HOPS, false);
    }

    /// Whether the host keeps waiting long for a core. What it has is then old news to any neighbour that has time to read it.
    pub fn is_starved(&self, now: Time) -> bool {
        self.lateness(now) >= STARVED_FROM
    }

    fn lateness(&self, now: Time) -> Time {
        let half_lives = now.saturating_sub(self.waited_at).div_duration_f64(LATENESS_HALF_LIFE);
        self.lateness.mul_f64(0.5f64.powf(half_lives))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_pause_starves_no_host_and_a_starved_one_soon_recovers() {
        let (mut patience, mut now, ms) = (Patience::default(), Time::ZERO, Time::from_millis);
        let waits = [60_000, 3000, 3000, 3000].map(|late| {
            patience.expect_turn(now, Some(now + ms(1)));
            now += ms(1 + late);
            patience.on_turn(now);
            patience.on_firm_pulse(now);
            (patience.is_starved(now), patience.extra.as_millis())
        });
        assert_eq!(waits, [(false, 200), (true, 799), (true, 2000), (true, 2000)]);
        assert!(!patience.is_starved(now + ms(5000)));
    }
}
