//! Measures how far behind the engine has lately been, for [`cordon_host::Input::Lag`].

use cordon_ledger::Time;

use crate::limits::{LAG_FADES_ONE_IN, LAG_MAX, LAG_STEP_MS};

#[derive(Default)]
pub(super) struct Lag {
    worst: Time,
    measured_at: Time,
    reported: Time,
}

impl Lag {
    /// A turn that should have begun at `began` has ended.
    pub fn on_turn(&mut self, began: Time, now: Time) {
        let faded = self.worst.saturating_sub((now - self.measured_at) / LAG_FADES_ONE_IN);
        (self.worst, self.measured_at) = (faded.max(now - began).min(LAG_MAX), now);
    }

    pub fn take_change(&mut self) -> Option<Time> {
        let lag = Time::from_millis(self.worst.as_millis() as u64 / LAG_STEP_MS * LAG_STEP_MS);
        (std::mem::replace(&mut self.reported, lag) != lag).then_some(lag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_turns_are_no_lag_and_a_stall_is_soon_forgotten() {
        let mut lag = Lag::default();
        let changes =
            [(0, 2), (10, 60_000), (60_160, 60_160), (61_000, 61_001)].map(|(began, now)| {
                lag.on_turn(Time::from_millis(began), Time::from_millis(now));
                lag.take_change().map(|it| it.as_millis())
            });
        assert_eq!(changes, [None, Some(50), Some(40), Some(0)]);
    }
}
