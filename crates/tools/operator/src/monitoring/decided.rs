//! What the guard of a current host with no override knows of a service's signatures, for `cordon explain`.

use std::collections::BTreeMap;
use std::sync::Arc;

use cordon_ledger::{BugId, BuildId, Observers, Services, Signature};
use cordon_native::BugName;
use cordon_sandbox::Program;

#[derive(Clone, Copy, PartialEq)]
enum Blocked {
    Everywhere,
    OnSomeHosts,
    Nowhere,
}

pub(super) struct Decided(BTreeMap<BugId, Blocked>);

impl Decided {
    /// The `confirmed` bugs are not in the log yet.
    pub fn new(
        services: &Services,
        build: BuildId,
        confirmed: impl Iterator<Item = BugId>,
    ) -> Self {
        let blocked = |bug| {
            let signature = Signature { build, bug };
            match services.observing_groups(signature, BugName::id_covers) {
                _ if services.ruling(signature).is_some_and(|it| it.is_revoked) => Blocked::Nowhere,
                Some(groups) if groups.iter().all(|it| **it == Observers::everyone()) => {
                    Blocked::Nowhere
                }
                Some(_) => Blocked::OnSomeHosts,
                None => Blocked::Everywhere,
            }
        };
        Self(confirmed.chain(services.ruled_bugs(build)).map(|it| (it, blocked(it))).collect())
    }

    pub fn bugs(&self) -> Vec<BugId> {
        self.0.keys().copied().collect()
    }

    pub fn has(&self, bug: BugId) -> bool {
        self.0.contains_key(&bug)
    }

    pub fn blocks(&self, bug: BugId) -> bool {
        self.0.get(&bug).is_some_and(|&it| it != Blocked::Nowhere)
    }

    /// Has the program's replays notice jumps at these names' sites, and go on after the writes that are lifted.
    pub fn arm(self: &Arc<Self>, program: &Program) {
        let (Some(sandbox), decided) = (program.native(), self.clone()) else { return };
        sandbox.arm(&Vec::from_iter(self.0.keys().copied().filter_map(BugName::from_id)));
        sandbox.follow_lifts(move |fault| decided.lifts(fault.id()));
    }

    /// A fault's own name decides first.
    fn lifts(&self, fault: BugId) -> bool {
        let decides = |bug| bug == fault || (!self.has(fault) && BugName::id_covers(bug, fault));
        let mut deciding = self.0.iter().filter(|it| decides(*it.0)).peekable();
        deciding.peek().is_some() && deciding.all(|it| *it.1 != Blocked::Everywhere)
    }
}
