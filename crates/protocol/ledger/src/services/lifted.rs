//! What a service must let through from the moment that it is enrolled again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::limits::LIFTED_BYTES_MAX;
use crate::{BugId, LogIndex, Module, Observations, Observers, Services, Signature, encode};

/// The revocations and observations that take effect with a [`crate::Command::Reenrol`].
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lifted {
    /// The log does not [know](Services::knows) these names yet, so a [`crate::Command::Bar`] can give each an entry
    /// by which to allow it.
    pub revoked: BTreeSet<BugId>,
    pub observe_only: bool,
    pub observed: BTreeMap<BugId, Observers>,
    /// Who observes every other bug.
    pub new: Observers,
}

impl Lifted {
    pub fn fits(&self) -> bool {
        encode(self).len() <= LIFTED_BYTES_MAX
    }
}

impl Services {
    pub(super) fn reenrol(&mut self, module: &Module, lifted: Lifted, at: LogIndex) {
        let Lifted { revoked, observe_only, observed, new } = lifted;
        self.enrol(module.clone());
        self.by_name.entry(module.name.clone()).and_modify(|it| it.observe_only = observe_only);
        let build = self.by_name[&module.name].active;
        if !revoked.is_empty() {
            // Only a family can hold a revocation that has no signature.
            self.add_build(module, &[], true);
        }
        for bug in revoked {
            self.note_revocation(Signature { build, bug }, Some(at));
        }
        let new = (!new.is_nobody()).then_some((at, new));
        if new.is_some() || !observed.is_empty() {
            self.observations.insert(module.name.clone(), Observations { bugs: observed, new });
        }
    }
}
