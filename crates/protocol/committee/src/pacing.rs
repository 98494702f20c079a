//! Spaces out certificates, or blocks: by a short gap at first, and by a longer one in a stream.

use cordon_ledger::Time;

use crate::config::Gaps;

pub(crate) struct Pacing {
    gaps: Gaps,
    /// When the next certificate or block may begin. The first after a quiet time does not wait.
    pub allowed_from: Time,
}

impl Pacing {
    pub fn new(gaps: Gaps) -> Self {
        Self { gaps, allowed_from: Time::ZERO }
    }

    /// Whether the last one began so long ago that the next is a first one again.
    pub fn is_quiet(&self, now: Time) -> bool {
        self.allowed_from.is_zero()
            || self.allowed_from + self.gaps.in_stream <= now + self.gaps.first
    }

    /// The next gap is never longer than the gap in a stream. A member that began early, to follow
    /// others or to catch up, therefore does not have to make up for that afterwards.
    pub fn on_began(&mut self, at: Time) {
        let Gaps { first, in_stream } = self.gaps;
        self.allowed_from = (self.allowed_from + in_stream).clamp(at + first, at + in_stream);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::{BLOCK_GAPS, CERTIFICATE_GAPS};

    const fn ms(millis: u64) -> Time {
        Time::from_millis(millis)
    }

    #[test]
    fn a_stream_slows_to_the_longer_gap_and_a_quiet_time_ends_it() {
        let mut pacing = Pacing::new(CERTIFICATE_GAPS);
        let mut now = ms(10_000);
        for gap in [100, 300, 300] {
            pacing.on_began(now);
            assert_eq!(pacing.allowed_from, now + ms(gap));
            now = pacing.allowed_from;
        }
        pacing.on_began(now + ms(1000));
        assert_eq!(pacing.allowed_from, now + ms(1100));
    }

    #[test]
    fn a_catch_up_or_a_run_of_full_blocks_runs_up_no_debt() {
        let mut pacing = Pacing::new(BLOCK_GAPS);
        (0..1000).for_each(|_| pacing.on_began(ms(10_000)));
        assert_eq!(pacing.allowed_from, ms(10_450));
    }
}
