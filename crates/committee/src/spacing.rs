//! Keeps a stream of blocks far enough apart for the fleet to take them.
//!
//! Every host pays for each block, however few entries it has. Traitors who release true bugs one
//! by one could otherwise have blocks made faster than they can be delivered, and the delay would
//! grow without end. A height after a quiet time begins at once, the next three quarters of a gap
//! later, and the rest a whole gap apart. What arrives meanwhile shares a block.
//!
//! A gap runs from when a height began, so a slow height uses it up and does not add to it. And a
//! case waits only after other signatures: a handover makes few blocks, and has no deadline.

use cordon_ledger::{Batch, Time};

/// What a case can wait, and still have time for three rounds within its second.
const GAP_MAX: Time = Time::from_millis(450);

#[derive(Clone, Copy)]
pub struct Spacing {
    gap: Time,
    next: Turns,
}

/// When the next height may begin.
#[derive(Clone, Copy, Default)]
pub(crate) struct Turns {
    pub with_a_case: Time,
    pub without: Time,
}

impl Spacing {
    /// `lag` is how much longer a block takes to cross a datacenter than where each host has a
    /// machine of its own. Such a fleet keeps up with any committee.
    pub fn new(lag: Time) -> Self {
        Self { gap: (lag * 5 / 2).min(GAP_MAX), next: Turns::default() }
    }

    /// A catch-up runs up no debt.
    pub(crate) fn on_installed(&mut self, began: Time, batch: &Batch) -> Turns {
        let gap = self.gap;
        let after = |last: Time| (last + gap).clamp(began + gap * 3 / 4, began + gap);
        self.next.without = after(self.next.without);
        if batch.signatures().next().is_some() {
            self.next.with_a_case = after(self.next.with_a_case);
        }
        // Waiting would make the next block no fuller.
        let at_once = Turns { with_a_case: began, without: began };
        if batch.entries().len() == Batch::ENTRIES_MAX { at_once } else { self.next }
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::{BuildId, Entry, Epoch, Signature};

    use super::*;

    fn signatures(count: u128) -> Batch {
        let bug = |n: u128| Entry::Signature(Signature { build: BuildId(0), bug: n.to_be_bytes() });
        Batch((0..count).map(bug).collect())
    }

    fn draws(count: u128) -> Batch {
        Batch((0..count as u64).map(|draw| Entry::Draw { epoch: Epoch(0), draw }).collect())
    }

    /// When the next such height may begin, after heights of this batch that began at these ms.
    fn next_after(batch: Batch, began: &[u64]) -> Vec<u128> {
        let mut spacing = Spacing::new(GAP_MAX);
        let next = |&at| {
            let turns = spacing.on_installed(Time::from_millis(at), &batch);
            assert!(batch.signatures().next().is_none() || turns.with_a_case == turns.without);
            turns.without.as_millis()
        };
        began.iter().map(next).collect()
    }

    #[test]
    fn a_block_without_signatures_holds_up_its_like_and_no_case() {
        let mut spacing = Spacing::new(GAP_MAX);
        spacing.on_installed(Time::from_millis(1000), &signatures(1));
        let turns = spacing.on_installed(Time::from_millis(1100), &draws(1));
        assert_eq!([turns.with_a_case, turns.without].map(|at| at.as_millis()), [1337, 1550]);
    }

    #[test]
    fn a_stream_is_a_gap_apart_and_a_catch_up_or_a_full_block_runs_up_no_debt() {
        for of in [signatures, draws] {
            assert_eq!(next_after(of(1), &[1000, 1337, 1787, 9000]), [1337, 1787, 2237, 9337]);
            assert_eq!(next_after(of(1), &[1000, 1000, 1000]), [1337, 1450, 1450]);
            assert_eq!(next_after(of(256), &[1000, 1100]), [1000, 1100]);
        }
    }
}
