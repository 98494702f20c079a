//! Blocks whose certificates can be checked without the log before them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::PAGE_BYTES_MAX;
use crate::{
    Batch, Block, CertificateKind, Chain, Committee, Digest, Height, Installed, LogIndex, Phase,
    Quorum, Rejection, Round, SealClaim, Statement,
};

/// A block, the blocks that it covers, and the committee that certified it. That committee is only
/// a claim until the reader has compared its digest with one that it trusts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    /// The height of the first block.
    pub height: Height,
    /// The index and hash of the entry before the first block.
    pub previous: (LogIndex, Digest),
    /// The batches of the blocks just before `block`, which rely on its cumulative certificate.
    pub covered: Vec<Batch>,
    pub block: Block,
    pub seats: BlockCommittee,
}

/// The committee that certified a block and, if the block is a handover, the digest of the next
/// committee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockCommittee {
    pub committee: Arc<Committee>,
    pub successor: Option<Digest>,
}

impl Excerpt {
    /// Checks everything except the seals. Returns the blocks with their positions, and the seals
    /// that the caller must verify to know that the committee certified those blocks. `chain` may be at any height.
    pub fn unpack(&self, chain: &Chain) -> Result<(Vec<Installed>, Vec<SealClaim>), Rejection> {
        let mut blocks = Vec::from_iter(self.covered.iter().cloned().map(Block::covered));
        blocks.push(self.block.clone());
        check_run(&blocks)?;
        let (mut height, mut last, mut placed) = (self.height, self.previous, Vec::new());
        let (BlockCommittee { committee, successor }, signers) =
            (&self.seats, self.block.certificate.signers);
        for block in blocks {
            let (previous, committee, successor) = (last, committee.clone(), *successor);
            last = block.batch.after(previous);
            placed.push(Installed { block, height, previous, committee, signers, successor });
            height = height.next();
        }
        let top = placed[placed.len() - 1].height;
        Ok((placed, self.seats.block_claims(chain, top, last.1, &self.block)?))
    }

    /// The approximate size of the encoded excerpt.
    pub fn bytes(&self) -> usize {
        let covered: usize = self.covered.iter().map(Batch::bytes).sum();
        covered + self.block.bytes() + 36 * self.seats.committee.size()
    }
}

/// Checks the form of one run: a block with a certificate, after any blocks that it covers.
pub(crate) fn check_run(run: &[Block]) -> Result<(), Rejection> {
    let is_sound = match run.last().map(|last| last.kind) {
        Some(CertificateKind::Ordinary) => run.len() == 1,
        Some(CertificateKind::Cumulative) => {
            run.iter().all(|block| block.batch.has_only_signatures())
                && run.iter().map(Block::bytes).sum::<usize>() <= PAGE_BYTES_MAX
        }
        Some(CertificateKind::Covered) | None => false,
    };
    let is_well_formed = |Block { batch, certificate, .. }: &Block| {
        batch.is_well_formed() && certificate.unreplayed().all(|it| batch.has_signature(it))
    };
    if !run.iter().all(is_well_formed) {
        return Err(Rejection::MalformedBatch);
    }
    if is_sound { Ok(()) } else { Err(Rejection::NoQuorum) }
}

impl BlockCommittee {
    /// What members vote for, given the hash of the block's last entry. A handover's votes also
    /// cover the next committee, so that it can be learned from the certificate alone.
    pub fn head(&self, hash: Digest) -> Digest {
        self.successor.map_or(hash, |successor| Digest::of("cordon handover", &(hash, successor)))
    }

    /// The seals that must be valid for `block` to be certified at `height`. `hash` is the hash of
    /// the block's last entry.
    pub(crate) fn block_claims(
        &self,
        chain: &Chain,
        height: Height,
        hash: Digest,
        block: &Block,
    ) -> Result<Vec<SealClaim>, Rejection> {
        if block.kind != CertificateKind::Cumulative {
            return self.claims(chain, height, block.round, hash, &block.certificate);
        }
        let (epoch, round, head) = (self.committee.epoch(), block.round, self.head(hash));
        let statement = Statement::CumulativePrecommit { epoch, height, round, head };
        self.committee.claims(&block.certificate, statement.digest(chain.fleet().id()))
    }

    /// As [`BlockCommittee::block_claims`], for an ordinary certificate without its block.
    pub(crate) fn claims(
        &self,
        chain: &Chain,
        height: Height,
        round: Round,
        hash: Digest,
        certificate: &Quorum,
    ) -> Result<Vec<SealClaim>, Rejection> {
        let (epoch, head) = (self.committee.epoch(), Some(self.head(hash)));
        let vote = Statement::Vote { epoch, height, round, phase: Phase::Precommit, head };
        certificate.claims_on_vouchers(chain, &self.committee, vote.digest(chain.fleet().id()))
    }
}

impl Installed {
    pub fn seats(&self) -> BlockCommittee {
        BlockCommittee { committee: self.committee.clone(), successor: self.successor }
    }

    /// The block in a form that can be checked alone. It must have a certificate of its own.
    pub fn excerpt(&self) -> Excerpt {
        let Self { height, previous, .. } = *self;
        Excerpt {
            height,
            previous,
            covered: Vec::new(),
            block: self.block.clone(),
            seats: self.seats(),
        }
    }
}
