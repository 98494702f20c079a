//! The wall clock, for timestamps, the clock of the protocol, and a thread's processor time.

use std::time::{SystemTime, UNIX_EPOCH};

use cordon_ledger::{Digest, Time};
use cordon_link::Boot;
use rustix::time::{ClockId, clock_gettime};

/// The time since 1970, by the system's clock.
pub fn wall_clock() -> Time {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

/// The time since the machine booted, which goes on while it is suspended.
pub(crate) fn uptime() -> Time {
    Time::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default()
}

/// When the agent started. An `Instant` would leave out a suspension of the machine, and so prolong a lease.
#[derive(Clone, Copy)]
pub(crate) struct Start(Time);

impl Start {
    pub fn now() -> Self {
        Self(uptime())
    }

    pub fn elapsed(self) -> Time {
        uptime().saturating_sub(self.0)
    }
}

/// If the kernel does not name the boot, every start counts as a reboot.
pub(crate) fn boot() -> Boot {
    let name = std::fs::read("/proc/sys/kernel/random/boot_id");
    let digest = name.map_or_else(|_| rand::random(), |name| Digest::of_bytes(&name).0);
    Boot { id: std::array::from_fn(|at| digest[at]), uptime: uptime() }
}

pub(crate) fn wall_clock_us() -> u64 {
    wall_clock().as_micros() as u64
}

/// The processor time that this thread has used. It stands still while the thread waits for a core.
pub(crate) fn thread_time() -> Time {
    Time::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
