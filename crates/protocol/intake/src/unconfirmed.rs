//! Bounds the work that a member admits ahead of confirmation.
//!
//! A member that was cut off must fetch and replay all that the others have admitted meanwhile, before it
//! can help to confirm anything new. So a backlog is kept waiting at its submitters, and not at the members.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{HostId, Signature, Time};

use crate::config::{DROPPED_MAX, DROPPED_NOTICED_WITHIN, UNCONFIRMED_WORK_MAX, catch_up_time};

/// The candidates that this member has admitted and that are not confirmed, each with its sender and the
/// time that another member would need for it. The member's pool bounds their number.
#[derive(Default)]
pub(crate) struct Unconfirmed {
    candidates: BTreeMap<Signature, (HostId, Time)>,
    by_sender: BTreeMap<HostId, usize>,
    work: Time,
    /// The signatures whose candidates the member has dropped for want of a voucher.
    dropped: BTreeSet<Signature>,
    /// When next to look for those.
    due: Time,
}

impl Unconfirmed {
    pub fn add(&mut self, signature: Signature, sender: HostId, input_bytes: usize, took: Time) {
        self.candidates.entry(signature).or_insert_with(|| {
            let work = catch_up_time(input_bytes, took);
            self.work += work;
            *self.by_sender.entry(sender).or_default() += 1;
            (sender, work)
        });
    }

    pub fn retain(&mut self, is_unconfirmed: impl Fn(Signature) -> bool) {
        self.candidates.retain(|&signature, _| is_unconfirmed(signature));
        self.dropped.retain(|&signature| is_unconfirmed(signature));
        self.recount();
    }

    /// Ends the charge for each candidate that the member no longer has.
    pub fn follow_pool(&mut self, now: Time, has_pooled: impl Fn(Signature) -> bool) {
        if self.work < UNCONFIRMED_WORK_MAX || now < self.due {
            return;
        }
        self.due = now + DROPPED_NOTICED_WITHIN;
        for (signature, _) in self.candidates.extract_if(.., |&it, _| !has_pooled(it)) {
            if self.dropped.len() >= DROPPED_MAX {
                self.dropped.pop_first();
            }
            self.dropped.insert(signature);
        }
        self.recount();
    }

    fn recount(&mut self) {
        self.work = self.candidates.values().map(|candidate| candidate.1).sum();
        self.by_sender.clear();
        for &(sender, _) in self.candidates.values() {
            *self.by_sender.entry(sender).or_default() += 1;
        }
    }

    /// Whether `sender` must wait with `signature`. One that has no candidate here never must.
    ///
    /// Nor must a candidate that was admitted before. Members do not fetch such a one from each other, so each
    /// could otherwise take back a different part of a backlog, and none would get a voucher.
    pub fn holds_back(&self, sender: HostId, signature: Signature) -> bool {
        self.work >= UNCONFIRMED_WORK_MAX
            && self.by_sender.contains_key(&sender)
            && !self.candidates.contains_key(&signature)
            && !self.dropped.contains(&signature)
    }
}
