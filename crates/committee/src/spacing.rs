//! Keeps a stream of blocks far enough apart for the fleet to take them.
//!
//! Every host pays for each block, however few entries it has. Traitors who release true bugs one
//! by one could otherwise have blocks made faster than they can be delivered, and the delay would
//! grow without end. A height after a quiet time begins at once, the next three quarters of a gap
//! later, and the rest a whole gap apart. What arrives meanwhile shares a block.
//!
//! A gap runs from when a height began, so a slow height uses it up and does not add to it.

use cordon_ledger::{Batch, Time};

/// What a case can wait, and still have time for three rounds within its second.
const GAP_MAX: Time = Time::from_millis(450);

#[derive(Clone, Copy)]
pub struct Spacing {
    gap: Time,
    next: Time,
}

impl Spacing {
    /// `lag` is how much longer a block takes to cross a datacenter than where each host has a
    /// machine of its own. Such a fleet keeps up with any committee.
    pub fn new(lag: Time) -> Self {
        Self { gap: (lag * 5 / 2).min(GAP_MAX), next: Time::ZERO }
    }

    /// Returns when the next height may begin. A catch-up runs up no debt.
    pub(crate) fn on_installed(&mut self, began: Time, batch: &Batch) -> Time {
        self.next = (self.next + self.gap).clamp(began + self.gap * 3 / 4, began + self.gap);
        // Waiting would make the next block no fuller.
        if batch.entries().len() == Batch::ENTRIES_MAX { began } else { self.next }
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::{Entry, Epoch};

    use super::*;

    /// When the next height may begin, after heights of so many entries that began at these ms.
    fn next_after(entries: u64, began: &[u64]) -> Vec<u128> {
        let all: Vec<_> = (0..entries).map(|draw| Entry::Draw { epoch: Epoch(0), draw }).collect();
        let (batch, mut spacing) = (Batch::select(&all).unwrap(), Spacing::new(GAP_MAX));
        let next = |&at| spacing.on_installed(Time::from_millis(at), &batch).as_millis();
        began.iter().map(next).collect()
    }

    #[test]
    fn a_stream_is_a_gap_apart_and_a_catch_up_or_a_full_block_runs_up_no_debt() {
        assert_eq!(next_after(1, &[1000, 1337, 1787, 9000]), [1337, 1787, 2237, 9337]);
        assert_eq!(next_after(1, &[1000, 1000, 1000]), [1337, 1450, 1450]);
        assert_eq!(next_after(256, &[1000, 1100]), [1000, 1100]);
    }
}
