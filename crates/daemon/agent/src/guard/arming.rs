//! Tells the sandboxes of real servers which signatures are decided.
//!
//! A replay notices an access that lands in another object only at a site that it was told of. Without
//! this, `check` would allow the far variants of a bug that a running server stops.

use std::sync::{Arc, Weak};

use cordon_ledger::BuildId;
use cordon_sandbox::Program;
use tokio::sync::watch;

use crate::guard::Guard;
use crate::locks::lock_mutex;

/// The programs that have been armed since the signatures last changed.
#[derive(Default)]
pub(super) struct Armed {
    changes: Option<watch::Receiver<()>>,
    programs: Vec<(BuildId, Weak<Program>)>,
}

impl Guard {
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
