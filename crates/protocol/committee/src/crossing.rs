//! Takes confirmed signatures safely across a block that ends their committee.
//!
//! Confirmation goes on while such a block is being decided, because traitors can make that take
//! seconds. So a signature can be confirmed and miss the block. Any certificate shares a correct member
//! with the block's voters, and that member keeps these rules. Each waits only for hosts to copy
//! an input, and none waits for a vote. `docs/safety.md` has the argument, in section 9.
//!
//! A member that is locked on a handover seals a signature only if the batch has it, or
//! 2f+1 of the next committee have its voucher on their disks. It seals the precommit itself only
//! once the same is true of every signature that it may have sealed before. A voucher stands across only one
//! handover, so a member that holds one from the last term prevotes no handover without its signature.
//! Such a voucher is good only for the log. A list or a copy needs a *fresh* one, which is the sitting committee's.

use std::sync::Arc;

use cordon_ledger::{Batch, Committee, Context, Signature};

use crate::agreement::Agreement;
use crate::pool::Pool;

/// The handover that this member's votes at one height may bring about.
#[derive(Default)]
pub(crate) struct Crossing {
    /// The batch on which the member is locked, and the committee that it would seat, if any.
    lock: Option<(Batch, Option<Arc<Committee>>)>,
}

impl Crossing {
    /// Takes note of the member's votes. Returns whether that has changed any rule.
    pub fn follow(&mut self, cx: Context, agreement: &Agreement) -> bool {
        let locked = agreement.locked();
        let is_new_lock = locked != self.lock.as_ref().map(|(batch, _)| batch);
        if is_new_lock {
            self.lock = locked.map(|batch| (batch.clone(), cx.chain.successor(batch)));
        }
        is_new_lock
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
}
