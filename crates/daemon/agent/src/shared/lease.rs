//! The host's [`Lease`], as the engine last gave it to the API's threads.
//!
//! Those threads compare it with the clock. They therefore stop vouching for requests when the host is cut
//! off, and also when its engine is stuck, or has not yet run since the process was stopped.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use cordon_host::Lease;

pub(crate) struct SharedLease {
    /// The protocol's time is measured from this instant.
    started: Instant,
    current_until_us: AtomicU64,
    connected_until_us: AtomicU64,
}

impl SharedLease {
    pub fn new(started: Instant) -> Self {
        Self { started, current_until_us: 0.into(), connected_until_us: 0.into() }
    }

    pub fn set(&self, lease: Lease) {
        self.current_until_us.store(lease.current_until.as_micros() as u64, SeqCst);
        self.connected_until_us.store(lease.connected_until.as_micros() as u64, SeqCst);
    }

    /// Whether the host is ready, on recent word from the committee.
    pub fn is_current(&self) -> bool {
        self.now_us() < self.current_until_us.load(SeqCst)
    }

    /// Whether the host has recent word from the committee, or from most of the fleet.
    pub fn is_connected(&self) -> bool {
        self.now_us() < self.connected_until_us.load(SeqCst)
    }

    fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }
}
