//! The blocks that a host has taken from peers below its anchor.
//!
//! The committees that sealed them have retired, and their keys may have leaked. So the shell gets
//! none of them, to enforce or to save, until a block that the anchor's committee sealed has followed.

use cordon_ledger::{Chain, Installed, Time};

use crate::limits::{UNMATCHED_FOR_MAX, UNMATCHED_STALL_MAX};

pub(super) struct Unmatched {
    /// The log before these blocks, which is what the disk has.
    pub base: Chain,
    /// There are at most as many as the anchor's height.
    pub blocks: Vec<Installed>,
    first_at: Time,
    last_at: Time,
}

impl Unmatched {
    pub fn new(now: Time, base: Chain) -> Self {
        Self { base, blocks: Vec::new(), first_at: now, last_at: now }
    }

    pub fn add(&mut self, now: Time, installed: Installed) {
        self.blocks.push(installed);
        self.last_at = now;
    }

    /// From this time on, the host takes the blocks for false, and looks for a checkpoint instead.
    pub fn doubted_at(&self) -> Time {
        (self.last_at + UNMATCHED_STALL_MAX).min(self.first_at + UNMATCHED_FOR_MAX)
    }
}
