//! Which members and nominees have said that they have each voucher on their disks.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{Committee, HostId, Signature};

/// It has only signatures that the pool has or is fetching, so the pool's limits bound it too.
#[derive(Default)]
pub(crate) struct Holders(BTreeMap<Signature, BTreeSet<HostId>>);

impl Holders {
    pub fn add(&mut self, signature: Signature, host: HostId) {
        self.0.entry(signature).or_default().insert(host);
    }

    pub(super) fn retain(&mut self, test: impl Fn(Signature) -> bool) {
        self.0.retain(|&signature, _| test(signature));
    }

    pub fn include(&self, signature: Signature, host: HostId) -> bool {
        self.0.get(&signature).is_some_and(|hosts| hosts.contains(&host))
    }

    /// Whether 2f+1 of `committee` hold the voucher, and so f+1 correct hosts do.
    pub fn are_quorum(&self, signature: Signature, committee: &Committee) -> bool {
        self.0.get(&signature).is_some_and(|hosts| {
            committee.hosts().filter(|host| hosts.contains(host)).count() >= committee.quorum()
        })
    }
}
