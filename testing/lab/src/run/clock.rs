//! The run's clock, which all machines share: place 0's wall clock, counted from the start of the
//! run.

use std::time::Duration;

use parking_lot::RwLock;

use crate::history::Micros;
use crate::wall_us;

pub fn micros(duration: Duration) -> Micros {
    duration.as_micros().try_into().unwrap_or(Micros::MAX / 2)
}

/// Two clocks drift apart by at most one part in this many.
const DRIFT_ONE_IN: i64 = 5_000;

/// Every setting so far. Clocks drift, and the lab reads a host's times minutes after they were
/// taken, so each time is converted by the setting that was in force when it was taken.
pub struct Clock(RwLock<Vec<Setting>>);

/// The offset that converts wall times to the run's time, from one wall time on.
struct Setting {
    from: i64,
    offset: i64,
    /// How far the setting before it was ahead. The clock runs at half speed until that is made up:
    /// a step back would put a request after an event that it came before.
    ahead: i64,
}

impl Setting {
    fn at(&self, wall_us: i64) -> Micros {
        let ahead = (self.ahead - wall_us.saturating_sub(self.from) / 2).max(0);
        wall_us.saturating_add(self.offset + ahead)
    }
}

impl Clock {
    pub fn starting_now() -> Self {
        Self(RwLock::new(vec![Setting { from: i64::MIN, offset: -wall_us(), ahead: 0 }]))
    }

    pub fn now(&self) -> Micros {
        self.at(wall_us())
    }

    pub fn at(&self, wall_us: i64) -> Micros {
        let settings = self.0.read();
        let after = settings.partition_point(|setting| setting.from <= wall_us);
        settings[after - 1].at(wall_us)
    }

    /// Sets the offset from the wall time `from` on. The first setting also applies to the past,
    /// because after a power cut the hosts' disks hold times from before this process started.
    pub fn adjust(&self, from: i64, offset: i64) {
        let mut settings = self.0.write();
        if let [unset] = settings.as_mut_slice() {
            unset.offset = offset;
        }
        let ahead = settings.last().map_or(0, |last| last.at(from) - (from + offset));
        settings.push(Setting { from, offset, ahead });
    }

    pub async fn sleep_until(&self, at: Micros) {
        if let Ok(wait @ 1..) = u64::try_from(at - self.now()) {
            tokio::time::sleep(Duration::from_micros(wait)).await;
        }
    }
}

/// A measurement of the offset from one ping to place 0 (Cristian's algorithm).
#[derive(Clone, Copy, Debug)]
pub struct ClockSample {
    pub offset: i64,
    /// Half of the ping's round trip, which bounds the error of `offset`.
    pub error: i64,
}

impl ClockSample {
    pub fn new(asked_wall_us: i64, answer: Micros, heard_wall_us: i64) -> Self {
        let error = (heard_wall_us - asked_wall_us).abs() / 2;
        Self { offset: answer - (asked_wall_us + error), error }
    }

    /// A link that is congested for seconds gives only poor samples. An `earlier` one of this `age` then stands, with
    /// the most that the clocks can have drifted added to its error, unless this one shows that a clock has jumped.
    pub fn or_earlier(self, earlier: Self, age: Micros) -> Self {
        let error = earlier.error + age.abs() / DRIFT_ONE_IN;
        let is_inside = (self.offset - earlier.offset).abs() + error <= self.error;
        if is_inside { Self { error, ..earlier } } else { self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_from_before_the_lab_was_resumed_takes_the_first_offset() {
        let (clock, earlier) = (Clock::starting_now(), wall_us() - 60_000_000);
        clock.adjust(wall_us(), -5);
        clock.adjust(wall_us(), -7);
        assert_eq!(clock.at(earlier), earlier - 5);
    }

    #[test]
    fn a_congested_link_does_not_spoil_the_clock_and_a_jump_still_sets_it() {
        let earlier = ClockSample { offset: 100, error: 50 };
        let then = |offset, error| {
            let sample = ClockSample { offset, error }.or_earlier(earlier, 3_000_000);
            (sample.offset, sample.error)
        };
        assert_eq!(then(400_000, 500_000), (100, 650));
        assert_eq!(then(120, 60), (120, 60));
        assert_eq!(then(7_000_000, 500_000), (7_000_000, 500_000));
    }

    #[test]
    fn a_setting_that_is_behind_slows_the_clock_and_never_steps_it_back() {
        let clock = Clock::starting_now();
        clock.adjust(0, 0);
        clock.adjust(1_000, -100);
        clock.adjust(1_100, -200);
        assert!((900..1_600).all(|wall| clock.at(wall) < clock.at(wall + 2)));
        assert!((900..1_600).map(|wall| clock.at(wall)).is_sorted());
        assert_eq!(clock.at(1_400), 1_200);
    }
}
