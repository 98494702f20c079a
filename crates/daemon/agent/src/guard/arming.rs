//! Tells the sandboxes of real servers which signatures are decided, and which are lifted.
//!
//! A replay notices an access that lands in another object only at a site that it was told of. Without
//! this, `check` would allow the far variants of a bug that a running server stops.

use std::sync::{Arc, Weak};

use cordon_ledger::{BugId, BuildId, Digest, Signature};
use cordon_native::BugName;
use cordon_sandbox::Program;
use tokio::sync::watch;

use crate::guard::Guard;
use crate::locks::{lock_mutex, read_lock};

/// The programs that have been armed since the signatures last changed.
#[derive(Default)]
pub(super) struct Armed {
    changes: Option<watch::Receiver<()>>,
    programs: Vec<(BuildId, Weak<Program>)>,
}

impl Guard {
    /// Whether the log lets any server of this module go on after a fault. An override does not count, since
    /// other hosts could not repeat what a replay found behind it.
    pub fn lifts_fault(&self, module: Digest, fault: BugName) -> bool {
        let services = self.services();
        let mut builds = services.live().filter(|it| it.1.module.digest == module);
        builds.any(|(build, _)| {
            let is_lifted = |bug| {
                let observers =
                    services.observing_groups(Signature { build, bug }, BugName::id_covers);
                self.is_revoked(build, bug) || observers.is_some()
            };
            if self.is_decided(build, &fault.id()) {
                return is_lifted(fault.id());
            }
            let has_lifts = services.observations(build).is_some()
                || services.sharing(build).any(|it| !it.1.revoked.is_empty());
            let mut covering = if has_lifts { self.decided_names(build) } else { Vec::new() };
            covering.retain(|name| name.covers(fault));
            !covering.is_empty() && covering.iter().all(|name| is_lifted(name.id()))
        })
    }

    pub(crate) fn is_revoked(&self, build: BuildId, bug: BugId) -> bool {
        self.is_decided(build, &bug) && read_lock(&self.table).basis(build, bug).is_none()
    }

    pub(super) fn arm_sandbox(&self, build: BuildId, program: &Arc<Program>) {
        let Some(sandbox) = program.native() else { return };
        let mut armed = lock_mutex(&self.armed);
        if armed.changes.as_ref().is_none_or(|changes| changes.has_changed().unwrap_or(true)) {
            *armed = Armed { changes: Some(self.changes()), programs: Vec::new() };
        }
        let program = Arc::downgrade(program);
        if !armed.programs.iter().any(|(known, its)| *known == build && its.ptr_eq(&program)) {
            sandbox.arm(&self.decided_names(build));
            armed.programs.push((build, program));
        }
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::Entry;

    use super::*;
    use crate::guard::SignatureTable;
    use crate::guard::programs::tests::{programs_in, toy};
    use crate::guard::tests::{append, chain_of};
    use crate::guard::verdict::{NotRun, Reason, RunInput, Verdict};

    /// Arming takes the sandbox's lock, for which the API's thread must not wait.
    #[test]
    fn a_request_that_may_not_be_run_is_answered_without_arming_the_sandbox() {
        let (home, module) = toy(16);
        let programs = programs_in(&home.path().join("build"), &home.path().join("code"));
        assert!(programs.load(&module, None, false).unwrap());
        let mut chain = chain_of(module);
        append(&mut chain, Entry::Signature(Signature { build: BuildId(0), bug: [1; 16] }));
        let table = SignatureTable { services: chain.shared_services(), ..Default::default() };
        let guard = Guard { table: table.into(), ..Guard::default() };

        let busy = Verdict::Unchecked { block: false, reason: Reason::Busy };
        let armed_after = |run: RunInput| {
            assert_eq!(guard.replay(&programs, "toy", run).err(), Some(busy));
            lock_mutex(&guard.armed).programs.len()
        };
        assert_eq!(armed_after(Err(Reason::Busy)), 0);
        assert_eq!(armed_after(Ok(&|_| Err(NotRun::Skipped(Reason::Busy)))), 1);
    }
}
