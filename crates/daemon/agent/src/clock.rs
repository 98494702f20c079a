//! The wall clock, for timestamps, and a thread's processor time. Timeouts use the monotonic clock instead.

use std::time::{SystemTime, UNIX_EPOCH};

use cordon_ledger::Time;
use rustix::time::{ClockId, clock_gettime};

/// The time since 1970, by the system's clock.
pub fn wall_clock() -> Time {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

pub(crate) fn wall_clock_us() -> u64 {
    wall_clock().as_micros() as u64
}

/// The processor time that this thread has used. It stands still while the thread waits for a core.
pub(crate) fn thread_time() -> Time {
    Time::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
