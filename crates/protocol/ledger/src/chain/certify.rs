//! What members seal to certify the next block, and how a host checks and installs that block.
//!
//! A *run* is some *covered* blocks, whose own certificates have been dropped, and then the block whose
//! cumulative certificate vouches for them all. An ordinary block is a run of one.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use crate::log::excerpt::check_run;
use crate::{
    Batch, Block, BlockCommittee, Chain, Command, Committee, Digest, Entry, Height, Installed,
    Phase, Rejection, Round, Statement, encode,
};

/// A block whose certificate this host has checked. Only [`Chain::certify`] returns one to other
/// crates.
#[derive(Clone, Debug)]
pub struct CertifiedBlock {
    block: Block,
    /// The hash of the entry before the block's first.
    previous: Digest,
    /// The hash of the block's last entry.
    hash: Digest,
    /// As [`Installed::signers`].
    signers: u128,
}

impl CertifiedBlock {
    pub fn block(&self) -> &Block {
        &self.block
    }

    /// Whether this is the next block of `chain`.
    pub fn follows(&self, chain: &Chain) -> bool {
        self.previous == chain.last.1
    }

    pub fn has_checkpoint(&self) -> bool {
        self.block.batch.checkpoint().is_some()
    }
}

impl Chain {
    /// The hash that stands for `batch` in a vote on the next block.
    pub fn head(&self, batch: &Batch) -> Digest {
        self.seats(batch).head(batch.after(self.last).1)
    }

    /// The committee that must certify `batch` as the next block, and its successor if the batch
    /// completes a handover. Signatures and checkpoints before `batch` would change neither.
    fn seats(&self, batch: &Batch) -> BlockCommittee {
        let successor = self.successor(batch).map(|next| next.digest());
        BlockCommittee { committee: self.committee().clone(), successor }
    }

    /// The committee that `batch` would seat as the next block, if it completes a handover.
    pub fn successor(&self, batch: &Batch) -> Option<Arc<Committee>> {
        let fills_seats = |entry: &Entry| matches!(entry, Entry::Accept(_) | Entry::Replace { .. });
        if self.nominees().is_empty() || !batch.entries().iter().any(fills_seats) {
            return None;
        }
        let mut after = self.clone();
        for entry in batch.entries() {
            if !matches!(entry, Entry::Signature(_) | Entry::Checkpoint(_)) {
                after.apply_if_admitted(entry);
            }
        }
        after.hand_over().map(|_| after.committee().clone())
    }

    /// What a member seals to vote on the next block. `head` is from [`Chain::head`].
    pub fn vote(&self, round: Round, phase: Phase, head: Option<Digest>) -> Statement<'static> {
        let (epoch, height) = (self.committee().epoch(), self.height.next());
        Statement::Vote { epoch, height, round, phase, head }
    }

    /// What a member seals beside its precommit, if it has replayed every signature in the log.
    pub fn cumulative_precommit(&self, round: Round, head: Digest) -> Statement<'static> {
        let (epoch, height) = (self.committee().epoch(), self.height.next());
        Statement::CumulativePrecommit { epoch, height, round, head }
    }

    /// Checks the certificates of the blocks that come next, verifying all their seals together.
    ///
    /// The check stops after any block that may change the committee. The caller installs the
    /// blocks that are returned, and then calls again with the rest. `blocks` must not end in the
    /// middle of a run.
    pub fn certify(&self, blocks: &[Block]) -> Result<Vec<CertifiedBlock>, Rejection> {
        let mut claims = Vec::new();
        let certified = self.unpack(blocks, |cover, height, hash| {
            claims.extend(self.seats(&cover.batch).block_claims(self, height, hash, cover)?);
            Ok(())
        })?;
        if self.verify(&claims) { Ok(certified) } else { Err(Rejection::BadSeal) }
    }

    /// Makes all the checks of [`Chain::certify`] except those of the certificates. `on_cover` is given each
    /// block that has one, with its height and the hash of its last entry.
    pub(super) fn unpack(
        &self,
        blocks: &[Block],
        mut on_cover: impl FnMut(&Block, Height, Digest) -> Result<(), Rejection>,
    ) -> Result<Vec<CertifiedBlock>, Rejection> {
        let (mut height, mut last) = (self.height, self.last);
        let mut certified = Vec::new();
        for run in blocks.split_inclusive(|block| !block.is_covered()) {
            check_run(run)?;
            let cover = &run[run.len() - 1];
            for block in run {
                let (previous, signers) = (last.1, cover.certificate.signers);
                (height, last) = (height.next(), block.batch.after(last));
                // No seal protects a covered block's round or quorum, so those fields are reset.
                let block = if block.is_covered() {
                    Block::covered(block.batch.clone())
                } else {
                    block.clone()
                };
                certified.push(CertifiedBlock { block, previous, hash: last.1, signers });
            }
            on_cover(cover, height, last.1)?;
            let keeps_seats =
                |entry: &Entry| matches!(entry, Entry::Signature(_) | Entry::Checkpoint(_));
            if !cover.batch.entries().iter().all(keeps_seats) {
                break;
            }
        }
        Ok(certified)
    }

    /// As [`Chain::certify`], but continues across changes of committee, and returns the blocks
    /// that were checked before the first failure.
    pub fn certify_all(&self, blocks: &[Block]) -> Vec<CertifiedBlock> {
        let (mut chain, mut all, mut applied) = (Cow::Borrowed(self), Vec::new(), 0);
        // The copy of the chain is needed only to follow the committee. Signatures can affect that
        // only through a command's condition, so without commands the copy need not record them.
        if blocks.len() > 1 && blocks.iter().all(|block| block.batch.command().is_none()) {
            chain.to_mut().services = Default::default();
        }
        while all.len() < blocks.len() {
            all[applied..].iter().cloned().for_each(|block| drop(chain.to_mut().install(block)));
            applied = all.len();
            let Ok(run) = chain.certify(&blocks[applied..]) else { break };
            all.extend(run);
        }
        all
    }

    /// Applies the next block to the state.
    ///
    /// # Panics
    ///
    /// Panics if the block does not follow the last block of this chain.
    pub fn install(&mut self, certified: CertifiedBlock) -> Installed {
        assert_eq!(certified.previous, self.last.1, "blocks are installed in log order");
        (self.height, self.digest) = (self.height.next(), OnceLock::new());
        let changes = self.fleet.changes();
        let mut installed = Installed {
            block: certified.block,
            height: self.height,
            previous: self.last,
            committee: self.committee().clone(),
            signers: certified.signers,
            successor: None,
        };
        for entry in installed.block.batch.entries() {
            self.last = (self.last.0.next(), certified.hash);
            self.apply_if_admitted(entry);
        }
        // Members rely on a block to settle its signatures. One that was revoked as it was ordered, because of
        // another entry for its bug, must not be opened again by the same block.
        if let Some(Command::Allow(_)) = installed.block.batch.command() {
            for (index, _, entry) in installed.entries() {
                if let Some(signature) = entry.signature()
                    && self.services.ordered_at(signature) == Some(index)
                {
                    self.services.order(signature, index);
                }
            }
        }
        // Hosts may hold different certificates for one block, so only the seals' number counts.
        let bytes = encode(&installed.block.batch).len() + 64 * self.committee().quorum();
        self.checkpoints.log_bytes += bytes as u64;
        installed.successor = self.hand_over();
        if self.certifiers.last_height() == Some(self.height) {
            self.certifiers.set_last_head(installed.seats().head(certified.hash));
        }
        if installed.successor.is_some() || self.fleet.changes() != changes {
            self.archivists.fill(&self.fleet, &self.rotation.committee);
        }
        installed
    }
}
