//! The one judge of what this host can do now. Seats, witnesses, detectors and the status all go by it.
//!
//! It is only the host's own word, so no peer relies on it for safety. A liar that calls itself fit is no worse than
//! a host that is silent.

use cordon_ledger::BuildId;

use super::Host;
use crate::interface::{Role, Waiting};

impl Host {
    /// Why this host cannot fill `role`, if it cannot. Whether it is current is another matter: see [`Host::lease`].
    pub fn unfit_for(&self, role: Role) -> Option<Waiting> {
        let services = self.chain.services();
        match role {
            Role::Replayer(build) => self.why_no_replay(build),
            Role::Member if self.is_disk_failing() => Some(Waiting::DiskFailing),
            // A member that is fetching a new build goes on confirming on the others, and soon has it.
            Role::Member => self.lacks_a_sandbox().then_some(Waiting::NoSandbox),
            Role::Nominee => self.unfit_for(Role::Member).or_else(|| {
                let lacking = services.live().find_map(|it| self.why_no_replay(it.0));
                lacking.or(self.health.sandboxes.has_unsaved_module.then_some(Waiting::DiskFailing))
            }),
        }
    }

    /// Whether a draw would be of use to this host. A nominee tries to save its key in any case.
    pub(super) fn could_take_a_seat(&self) -> bool {
        self.unfit_for(Role::Nominee).is_none() && !self.health.keys_failing
    }

    /// Whether the last write of the store failed, or a write or a sync is overdue.
    pub fn is_disk_failing(&self) -> bool {
        self.health.is_disk_failing(self.now)
    }

    /// Whether the host can start no sandbox at all, or none for some live build.
    pub fn lacks_a_sandbox(&self) -> bool {
        let sandboxes = &self.health.sandboxes;
        let is_live = |&broken| self.chain.services().live().any(|it| it.1.module.digest == broken);
        sandboxes.is_unsupported || sandboxes.broken.iter().any(is_live)
    }

    fn why_no_replay(&self, build: BuildId) -> Option<Waiting> {
        match self.chain.services().build(build).map(|it| it.module.digest) {
            Some(module) if !self.health.sandboxes.can_start(module) => Some(Waiting::NoSandbox),
            Some(module) if self.storage.modules.has(module) => None,
            _ => Some(Waiting::NoModule),
        }
    }
}
