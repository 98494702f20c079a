//! Measures how far behind a shell has lately been, for [`crate::Input::Lag`].

use cordon_ledger::Time;

use crate::limits::{
    BEHIND_FOR_MAX, LAG_FADES_ONE_IN, LAG_GROWTH, LAG_HALF_LIFE, LAG_MAX, LAG_OF_ONE_STALL,
    LAG_STEP_MS, STALE_AFTER,
};

#[derive(Default)]
pub struct LagMeter {
    worst: Time,
    measured_at: Time,
    reported: Time,
}

impl LagMeter {
    /// A turn that should have begun at `began` has ended.
    pub fn on_turn(&mut self, began: Time, now: Time) {
        let faded = self.worst.saturating_sub((now - self.measured_at) / LAG_FADES_ONE_IN);
        let half_lives = began.saturating_sub(self.measured_at).div_duration_f64(LAG_HALF_LIFE);
        let excess = faded.saturating_sub(LAG_OF_ONE_STALL).mul_f64(0.5f64.powf(half_lives));
        let latest = (now - began).min((self.worst * LAG_GROWTH).clamp(LAG_OF_ONE_STALL, LAG_MAX));
        (self.worst, self.measured_at) = (latest.max(faded.min(LAG_OF_ONE_STALL) + excess), now);
    }

    pub fn take_change(&mut self) -> Option<Time> {
        let lag = Time::from_millis(self.worst.as_millis() as u64 / LAG_STEP_MS * LAG_STEP_MS);
        (std::mem::replace(&mut self.reported, lag) != lag).then_some(lag)
    }
}

/// Bounds one of a member's queues in time. A queue that is bounded only in bytes fills with superseded heartbeats,
/// ballots and claims, and reading those takes about as long as the overload lasted.
#[derive(Default)]
pub struct QueueMeter {
    behind_since: Option<Time>,
}

impl QueueMeter {
    /// A turn has read its share of the queue.
    pub fn on_read(&mut self, now: Time, has_more: bool) {
        self.behind_since = has_more.then(|| self.behind_since.unwrap_or(now));
    }

    /// The age beyond which messages are to be dropped unread, if any are. A member that soon catches up drops nothing.
    pub fn age_limit(&self, now: Time) -> Option<Time> {
        (now >= self.behind_since? + BEHIND_FOR_MAX).then_some(STALE_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_turns_are_no_lag_and_a_stall_is_soon_forgotten() {
        let mut lag = LagMeter::default();
        let changes =
            [(0, 2), (10, 60_000), (60_160, 60_160), (61_000, 61_001)].map(|(began, now)| {
                lag.on_turn(Time::from_millis(began), Time::from_millis(now));
                lag.take_change().map(|it| it.as_millis())
            });
        assert_eq!(changes, [None, Some(50), Some(40), Some(0)]);
    }

    #[test]
    fn only_slow_turns_in_a_row_make_a_long_lag_and_two_seconds_of_rest_end_it() {
        let mut lag = LagMeter::default();
        let changes = [(0, 2), (2, 4), (4, 6), (6, 8), (10, 10)].map(|(began, now)| {
            lag.on_turn(Time::from_secs(began), Time::from_secs(now));
            lag.take_change().unwrap().as_millis()
        });
        assert_eq!(changes, [50, 200, 800, 1000, 100]);
    }
}
