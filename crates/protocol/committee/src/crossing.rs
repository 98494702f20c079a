//! Takes confirmed signatures safely across a block that ends their committee or their build.
//!
//! Confirmation goes on while such a block is being decided, because traitors can make that take
//! seconds. So a signature can be confirmed and miss the block. Any certificate shares a correct member
//! with the block's voters, and that member keeps these rules. Each waits only for hosts to copy or
//! replay an input, and none waits for a vote. `docs/safety.md` has the argument, in section 9.
//!
//! **A handover.** A member that is locked on a handover seals a signature only if the batch has it, or
//! 2f+1 of the next committee have its voucher on their disks. It seals the precommit itself only
//! once the same is true of every signature that it may have sealed before. A voucher stands across only one
//! handover, so a member that holds one from the last term prevotes no handover without its signature.
//! Such a voucher is good only for the log. A list or a copy needs a *fresh* one, which is the sitting committee's.
//!
//! **An activation.** A member that holds a signature of the old build prevotes the activation only on
//! a polka (`choice::without_early_activation`). Once it has voted for the activation, it replays each
//! new input for the old build on the staged build too. It then seals the signature only in lists that
//! also have the signatures which that input trips there, its *counterparts*.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cordon_ledger::{Batch, BugId, BuildId, Committee, Context, Signature};

use crate::agreement::Agreement;
use crate::pool::Pool;

/// What this member's votes at one height may bring to an end.
#[derive(Default)]
pub(crate) struct Crossing {
    /// The batch on which the member is locked, and the committee that it would seat, if any.
    lock: Option<(Batch, Option<Arc<Committee>>)>,
    /// The staged builds that the member may have voted to activate.
    activated: BTreeSet<BuildId>,
    /// The open counterparts of each signature whose input has been replayed on such a build.
    pub counterparts: BTreeMap<Signature, Vec<Signature>>,
}

impl Crossing {
    /// Takes note of the member's votes. Returns whether that has changed any rule.
    pub fn follow(&mut self, cx: Context, agreement: &Agreement) -> bool {
        let (before, locked) = (self.activated.len(), agreement.locked());
        self.activated.extend(&agreement.activations);
        // The member may have forgotten a prevote for an activation.
        if agreement.abstains {
            self.activated.extend(cx.chain.services().iter().filter_map(|(_, it)| it.staged));
        }
        let is_new_lock = locked != self.lock.as_ref().map(|(batch, _)| batch);
        if is_new_lock {
            self.lock = locked.map(|batch| (batch.clone(), cx.chain.successor(batch)));
        }
        is_new_lock || self.activated.len() > before
    }

    /// The batch on which the member is locked and the committee that it seats, if it is a handover.
    pub fn handover(&self) -> Option<(&Batch, &Committee)> {
        self.lock.as_ref().and_then(|(batch, next)| Some((batch, &**next.as_ref()?)))
    }

    /// Whether `batch` is a handover. Finding that out is costly, so the answer for the lock is reused.
    pub fn hands_over(&self, cx: Context, batch: &Batch) -> bool {
        match &self.lock {
            Some((locked, next)) if locked == batch => next.is_some(),
            _ => cx.chain.successor(batch).is_some(),
        }
    }

    /// Whether the signature could be lost in the handover on which the member is locked.
    pub fn needs_copies(&self, pool: &Pool, signature: Signature) -> bool {
        self.handover().is_some_and(|(batch, next)| {
            !batch.has_signature(signature) && !pool.holders.are_quorum(signature, next)
        })
    }

    /// Whether the signature's input has yet to be replayed on a build that may replace its own.
    pub fn needs_replay(&self, cx: Context, signature: Signature) -> bool {
        let staged = cx.chain.services().staged_after(signature.build);
        staged.is_some_and(|staged| self.activated.contains(&staged))
            && !self.counterparts.contains_key(&signature)
    }

    /// The input for `signature` trips `bugs` on the staged build `build`.
    ///
    /// A bug usually keeps its name. It is then the only counterpart, so that members who hold
    /// different inputs for it ask the same of a list.
    pub fn on_replayed(
        &mut self,
        cx: Context,
        signature: Signature,
        build: BuildId,
        bugs: &[BugId],
    ) {
        let bugs = if bugs.contains(&signature.bug) { &[signature.bug] } else { bugs };
        let tripped = bugs.iter().map(|&bug| Signature { build, bug });
        self.counterparts.insert(signature, tripped.filter(|&it| cx.chain.is_open(it)).collect());
    }
}
