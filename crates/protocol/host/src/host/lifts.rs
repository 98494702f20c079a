//! Keeps the host's [`Lifts`] in step with its log.

use std::sync::Arc;

use super::Host;
use crate::interface::{Action, Lift, Lifts};
use crate::recovery::NextBlockQuery;

impl Host {
    /// A shell that keeps a copy gets another pointer whenever these change.
    pub fn lifts(&self) -> &Arc<Lifts> {
        &self.lifts
    }

    /// What `action` lifts, if it gives the shell a longer log.
    pub(super) fn lifts_in(&self, action: &Action) -> Vec<Lift> {
        match action {
            Action::Install(it)
                if let Some(command) = it.block.batch.command()
                    && Lift::applies_to(&self.chain, self.me, command) =>
            {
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

    /// A ready host may lack one decided block, since a quorum can answer it before installing that. If it lacks a
    /// later lift that it had obeyed, its fleet has given up the end of its log.
    pub(super) fn follow_lifts(&mut self) {
        let (height, is_ready) = (self.installed_chain().height(), self.is_ready());
        let may_come = !self.next_block.as_ref().is_some_and(|it| it.is_given_up(cx!(self)));
        if let Some(later) =
            self.lifts.after(|it| (it == height.next() && may_come) || (it > height && !is_ready))
        {
            self.lifts = Arc::new(later);
        }
        if !is_ready || !self.lifts.is_ahead() {
            self.next_block = None;
        } else if self.next_block.is_none() {
            self.next_block = Some(NextBlockQuery::new(cx!(self), &mut self.rng));
        }
    }
}
