//! Keeps the host's [`Lifts`] in step with its log.

use std::sync::Arc;

use cordon_ledger::Height;

use super::Host;
use crate::interface::{Action, Lift, Lifts};

impl Host {
    /// A shell that keeps a copy gets another pointer whenever these change.
    pub fn lifts(&self) -> &Arc<Lifts> {
        &self.lifts
    }

    /// What `action` lifts, if it gives the shell a longer log.
    pub(super) fn lifts_in(&self, action: &Action) -> Vec<Lift> {
        match action {
            Action::Install(it) if let Some(command) = it.block.batch.command() => {
                Lift::all_of(&self.chain, it.height, command)
            }
            Action::KeepCheckpoint(keep) if keep.skipped => {
                vec![Lift { signature: None, height: keep.state.height() }]
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn note_lift(&mut self, lift: Lift) -> Action {
        Arc::make_mut(&mut self.lifts).on_noted(self.now, lift);
        Action::NoteLift(lift)
    }

    /// A host that is ready without a lift that it had obeyed belongs to a fleet that has given up the end of its log.
    pub(super) fn follow_lifts(&mut self) {
        let height =
            if self.is_ready() { Height(u64::MAX) } else { self.installed_chain().height() };
        if let Some(later) = self.lifts.after(height) {
            self.lifts = Arc::new(later);
        }
    }
}
