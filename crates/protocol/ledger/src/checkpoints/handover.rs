//! Learns each later committee from a trusted one, by the certificates of the handovers alone.
//!
//! A host that starts from a checkpoint uses this to find out who must have sealed the checkpoint,
//! without fetching the blocks in between.

use serde::{Deserialize, Serialize};

use crate::{
    BlockCommittee, Chain, Committee, Digest, Epoch, Excerpt, Height, Quorum, Rejection, Round,
};

/// The certificate of a handover block, without the batch. It proves which committee came next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    pub height: Height,
    /// The hash of the block's last entry.
    pub hash: Digest,
    pub round: Round,
    pub certificate: Quorum,
    pub seats: BlockCommittee,
}

impl Handover {
    /// The approximate size of the encoded handover.
    pub fn bytes(&self) -> usize {
        self.certificate.bytes() + 36 * self.seats.committee.size()
    }
}

impl Excerpt {
    /// The handover that this excerpt proves, or `None` if its block is not a handover.
    pub fn into_handover(self) -> Option<Handover> {
        let Self { height, previous, block, seats, .. } = self;
        seats.successor?;
        let hash = block.batch.after(previous).1;
        Some(Handover { height, hash, round: block.round, certificate: block.certificate, seats })
    }
}

/// The digests of a trusted committee and of those that are proved to have followed it.
pub struct TrustedCommittees {
    first: Epoch,
    committees: Vec<Digest>,
}

impl TrustedCommittees {
    pub fn new(epoch: Epoch, committee: Digest) -> Self {
        Self { first: epoch, committees: vec![committee] }
    }

    /// Forgets the committees before `own`, which the host's log has reached. Returns `false` if the
    /// handovers that were followed led to another committee, and so were false.
    pub fn start_from(&mut self, own: &Committee) -> bool {
        if own.epoch() <= self.first {
            return true;
        }
        let (known, digest) = (self.committee(own.epoch()), own.digest());
        if known == Some(digest) {
            self.committees.drain(..(own.epoch().0 - self.first.0) as usize);
        } else {
            self.committees = vec![digest];
        }
        self.first = own.epoch();
        known.is_none_or(|known| known == digest)
    }

    pub fn first(&self) -> Epoch {
        self.first
    }

    pub fn last_epoch(&self) -> Epoch {
        Epoch(self.first.0 + self.committees.len() as u64 - 1)
    }

    /// The digest of the committee of `epoch`, if it is proved. A committee before the trusted one
    /// is never proved, because an attacker may have its keys by now.
    pub fn committee(&self, epoch: Epoch) -> Option<Digest> {
        self.committees.get(usize::try_from(epoch.0.checked_sub(self.first.0)?).ok()?).copied()
    }

    /// Checks and adds consecutive handovers, skipping those that are already known. If any
    /// handover is false, none is added.
    pub fn extend(&mut self, chain: &Chain, handovers: &[Handover]) -> Result<(), Rejection> {
        let (mut proved, mut claims) =
            (self.committees[self.committees.len() - 1..].to_vec(), Vec::new());
        let is_known = |handover: &&Handover| handover.seats.committee.epoch() < self.last_epoch();
        for Handover { height, hash, round, certificate, seats } in
            handovers.iter().skip_while(is_known)
        {
            let follows = proved.last() == Some(&seats.committee.digest());
            proved.push(seats.successor.filter(|_| follows).ok_or(Rejection::FalseCheckpoint)?);
            claims.extend(seats.claims(chain, *height, *round, *hash, certificate)?);
        }
        if !chain.verify(&claims) {
            return Err(Rejection::BadSeal);
        }
        self.committees.extend(&proved[1..]);
        Ok(())
    }
}
