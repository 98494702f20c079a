//! What a bundle records of a libFuzzer harness, which is called with each request and has no listener.

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The date at which a harness starts, unless a replay gives another, in seconds. Stored evidence relies on it.
pub const FIXED_DATE: u64 = 1_700_000_000;
/// The C library looks for these by itself, and without them behaves as on a plain server.
pub(crate) const DEFAULTED: [&str; 8] = [
    "/etc/localtime",
    "/etc/nsswitch.conf",
    "/etc/gai.conf",
    "/usr/share/zoneinfo/UTC",
    "/usr/share/zoneinfo/UTC0",
    "/usr/share/zoneinfo/GMT",
    "/sys/devices/system/cpu",
    "/proc/stat",
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Harness {
    pub block_unchecked: bool,
    /// If this is set, a guard reports the faulting reads that go farther than this outside their object.
    pub short_read_bytes: Option<u64>,
    /// The processor time that a witness gives any request, and what it adds for each byte.
    pub(crate) budget: Duration,
    pub(crate) budget_per_byte: Duration,
    /// The service's own folders, of which `files` lists all that the program needs.
    pub(crate) own_folders: Vec<String>,
}

impl Harness {
    pub fn budget_for(&self, request_bytes: usize) -> Duration {
        self.budget.saturating_add(self.budget_per_byte.saturating_mul(request_bytes as u32))
    }

    /// Whether the program does what it would on a real machine, if it finds nothing at this path. Start-up
    /// is held to more, because its owner can be asked. A path that ends in a slash is a folder that it has listed.
    pub(crate) fn knows(&self, path: &str, in_start_up: bool) -> bool {
        let mut known = self
            .own_folders
            .iter()
            .filter(|_| !in_start_up || path.ends_with('/'))
            .map(String::as_str)
            .chain(DEFAULTED);
        known.any(|known| Path::new(path).starts_with(known))
    }
}
