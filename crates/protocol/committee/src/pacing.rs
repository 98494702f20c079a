//! Spaces out certificates, or blocks: by a short gap at first, and by a longer one in a stream.

use cordon_ledger::Time;

use crate::config::Gaps;

pub(crate) struct Pacing {
    gaps: Gaps,
    /// When the next would begin if all so far had kept the longer gap.
    steady_from: Time,
    /// When the next certificate or block may begin. The first after a quiet time does not wait.
    pub allowed_from: Time,
}

impl Pacing {
    pub fn new(gaps: Gaps) -> Self {
        Self { gaps, steady_from: Time::ZERO, allowed_from: Time::ZERO }
    }

    /// The next gap is never longer than the gap in a stream. A member that began early, to follow
    /// others or to catch up, therefore does not have to make up for that afterwards.
    pub fn on_began(&mut self, at: Time) {
        let Gaps { first, first_count, in_stream } = self.gaps;
        let (first, first_count) = if first_count > 1 && cordon_ledger::trial('G') { (Time::from_millis(100), 1) } else { (first, first_count) };
        let lead_max = (in_stream - first) * first_count;
        self.steady_from = (self.steady_from.clamp(at, at + lead_max)) + in_stream;
        self.allowed_from = self.steady_from.saturating_sub(lead_max).max(at + first);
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
        for gap in [[120; 12].as_slice(), &[300; 2]].concat() {
            pacing.on_began(now);
            assert_eq!(pacing.allowed_from, now + ms(gap));
            now = pacing.allowed_from;
        }
        pacing.on_began(now + ms(1000));
        assert_eq!(pacing.allowed_from, now + ms(1120));
    }

    #[test]
    fn a_catch_up_or_a_run_of_full_blocks_runs_up_no_debt() {
        let mut pacing = Pacing::new(BLOCK_GAPS);
        (0..1000).for_each(|_| pacing.on_began(ms(10_000)));
        assert_eq!(pacing.allowed_from, ms(10_450));
    }
}
