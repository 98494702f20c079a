//! Which block and which committee ordered each signature.

use serde::{Deserialize, Serialize};

use crate::limits::HEAD_PREFIX_BYTES;
use crate::{Committee, Digest, Epoch, Height, HostId, LogIndex};

/// A committee that has ordered a signature.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CertifyingCommittee {
    /// The index of the first signature that the committee ordered.
    first: LogIndex,
    epoch: Epoch,
    pub hosts: Box<[HostId]>,
    pub digest: Digest,
}

/// A block that has ordered a signature.
#[derive(Clone, Serialize, Deserialize)]
struct OrderingBlock {
    /// The index of its first signature.
    first: LogIndex,
    height: Height,
    /// The start of the hash that its signers voted for. Old keys can seal another block at that
    /// height, so this is how a host that has only the state knows the true one.
    head: [u8; HEAD_PREFIX_BYTES],
}

/// The committees and the blocks that have ordered signatures, each in log order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Certifiers {
    terms: Vec<CertifyingCommittee>,
    blocks: Vec<OrderingBlock>,
}

impl Certifiers {
    pub fn add(&mut self, index: LogIndex, height: Height, committee: &Committee) {
        if self.blocks.last().is_none_or(|last| last.height != height) {
            self.blocks.push(OrderingBlock { first: index, height, head: Default::default() });
        }
        let epoch = committee.epoch();
        if self.terms.last().is_none_or(|term| term.epoch != epoch) {
            let (hosts, digest) = (committee.hosts().collect(), committee.digest());
            self.terms.push(CertifyingCommittee { first: index, epoch, hosts, digest });
        }
    }

    /// The height of the last block that ordered a signature.
    pub fn last_height(&self) -> Option<Height> {
        self.blocks.last().map(|block| block.height)
    }

    /// Notes the head of that block, which is known only once the whole block has been applied.
    pub fn set_last_head(&mut self, head: Digest) {
        if let Some(block) = self.blocks.last_mut() {
            block.head.copy_from_slice(&head.0[..HEAD_PREFIX_BYTES]);
        }
    }

    /// Whether the block at `height` ordered a signature, and had this head.
    pub fn has_head(&self, height: Height, head: Digest) -> bool {
        let found = self.blocks.binary_search_by_key(&height, |block| block.height);
        found.is_ok_and(|at| head.0.starts_with(&self.blocks[at].head))
    }

    /// The committee that ordered the signature at `index`, which must be a signature's index.
    pub fn term(&self, index: LogIndex) -> Option<&CertifyingCommittee> {
        self.terms[..self.terms.partition_point(|term| term.first <= index)].last()
    }

    /// The committee before [`Certifiers::term`], or that one if it is the first. It is `None` if
    /// that committee has ordered no signature.
    pub fn outgoing(&self, index: LogIndex) -> Option<&CertifyingCommittee> {
        let epoch = Epoch(self.term(index)?.epoch.0.saturating_sub(1));
        self.terms.binary_search_by_key(&epoch, |term| term.epoch).ok().map(|at| &self.terms[at])
    }

    pub fn has(&self, host: HostId) -> bool {
        self.terms.iter().any(|term| term.hosts.contains(&host))
    }

    /// The height of the block that holds the signature at `index`, which must be a signature's
    /// index.
    pub fn height(&self, index: LogIndex) -> Option<Height> {
        let through = self.blocks.partition_point(|block| block.first <= index);
        Some(self.blocks[..through].last()?.height)
    }
}
