//! Who sent each signature that waits for the log, so that a sender with many cannot make one with few wait.

use std::collections::BTreeMap;

use cordon_ledger::{HostId, Signature};

/// It has only signatures that are staged or pooled, or were at the last heartbeat.
#[derive(Default)]
pub(crate) struct Senders {
    /// Each signature's sender, and how many others of that sender's were waiting when it came.
    by_signature: BTreeMap<Signature, (HostId, usize)>,
    waiting: BTreeMap<HostId, usize>,
}

impl Senders {
    /// Only the first sender counts, since a member replays no further candidate for the signature.
    pub fn add(&mut self, signature: Signature, sender: HostId) {
        self.by_signature.entry(signature).or_insert_with(|| {
            let waiting = self.waiting.entry(sender).or_default();
            *waiting += 1;
            (sender, *waiting - 1)
        });
    }

    pub fn ahead_of(&self, signature: Signature) -> Option<usize> {
        self.by_signature.get(&signature).map(|it| it.1)
    }

    pub fn is_newcomer(&self, sender: HostId) -> bool {
        !self.waiting.contains_key(&sender)
    }

    pub fn retain(&mut self, is_waiting: impl Fn(Signature) -> bool) {
        self.by_signature.retain(|&signature, _| is_waiting(signature));
        self.waiting.clear();
        for &(sender, _) in self.by_signature.values() {
            *self.waiting.entry(sender).or_default() += 1;
        }
    }
}
