//! Tells the shell which builds this host holds, and which of its files it may delete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cordon_ledger::Digest;

use super::Host;
use crate::interface::Need;

impl Host {
    /// The services whose builds this host must hold.
    pub fn needs(&self) -> &Arc<BTreeMap<String, Need>> {
        self.storage.modules.needs()
    }

    /// Whether the host has had every module that it needs, at some time since it caught up.
    pub fn has_had_all_modules(&self) -> bool {
        self.storage.modules.has_had_all
    }

    pub fn is_fetching_modules(&self) -> bool {
        self.storage.modules.wants_any()
    }

    /// The modules that must stay on the disk, if it has them. Returns `None` while the host cannot tell.
    ///
    /// Evidence is of no use without its build. So a retired build stays on every host that may keep evidence for it.
    pub fn modules_to_keep(&self) -> Option<BTreeSet<Digest>> {
        let (cx, services, status) = (cx!(self), self.chain.services(), self.status());
        if status.not_ready.is_some() || status.pending > 0 {
            return None;
        }
        let keeps_all = self.chain.holds_every_build(cx.me) || self.chain.has_ordered(cx.me);
        // A live build is in use if the host needs it.
        let mut builds = BTreeSet::from_iter(self.detections.builds());
        builds.extend(self.confirmed.iter(cx.chain).map(|it| it.0.build));
        for signature in services.ever_ordered() {
            if !builds.contains(&signature.build)
                && (keeps_all || self.chain.is_evidence_replica(cx.me, signature))
            {
                builds.insert(signature.build);
            }
        }
        let named = builds.into_iter().filter_map(|it| Some(services.build(it)?.module.digest));
        // A vote to enrol a module again promises that this member can serve it.
        let promised = self.membership.member().into_iter().flat_map(|it| it.known_modules());
        Some(named.chain(promised).chain(self.storage.modules.in_use()).collect())
    }
}
