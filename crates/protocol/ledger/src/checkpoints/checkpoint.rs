//! Checkpoints: log entries that hold the hash of the state which the log has built.
//!
//! As in PBFT (Castro and Liskov, 1999), a checkpoint lets hosts discard old blocks, and lets a
//! host that is far behind fetch the state instead. Unlike in PBFT, a checkpoint is an ordinary
//! entry, and needs no messages of its own. The 2f+1 members who certify its block have sealed it,
//! and each correct member has first computed the same hash from its own state.

use serde::{Deserialize, Serialize};

use crate::{Chain, Committee, Digest, Epoch, Height};

/// The state after the block at `height`. Its entry is in the block that follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Checkpoint {
    pub height: Height,
    pub state: Digest,
    /// From now on, hosts that cannot be seated need not keep the blocks up to this height.
    pub pruned_through: Height,
}

/// How often a fleet takes a checkpoint, and how much of the log every host keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// The number of blocks between checkpoints. A restart applies at most about this many blocks.
    pub checkpoint_every: u32,
    /// Every host keeps at least this many bytes of the newest blocks.
    pub history_bytes: u64,
}

impl Default for Retention {
    /// The default history has room for about a thousand rotations of 31 seats.
    fn default() -> Self {
        Self { checkpoint_every: 128, history_bytes: 10 << 20 }
    }
}

/// What a host must trust to start from a checkpoint: the committee that sealed a checkpoint.
///
/// A host keeps its latest anchor beside its keys, and a new host is given one by an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// The checkpoint's height.
    pub height: Height,
    pub epoch: Epoch,
    /// See [`Committee::digest`].
    pub committee: Digest,
    /// See [`Checkpoint::pruned_through`].
    pub pruned_through: Height,
}

impl Anchor {
    pub(crate) fn new(checkpoint: Checkpoint, signers: &Committee) -> Self {
        let Checkpoint { height, pruned_through, .. } = checkpoint;
        Self { height, epoch: signers.epoch(), committee: signers.digest(), pruned_through }
    }

    /// Whether the committee in which `chain` ends is this anchor's or a later one. `chain` must not
    /// have passed the anchor's height with another committee.
    pub fn trusts_committee(&self, chain: &Chain) -> bool {
        chain.height() > self.height || chain.committee().digest() == self.committee
    }
}

/// What the chain remembers of its checkpoints.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Checkpoints {
    pub anchor: Anchor,
    /// The size of the whole log.
    pub log_bytes: u64,
    /// The height of each checkpoint after `anchor.pruned_through`, and the log's size then.
    unpruned: Vec<(Height, u64)>,
    /// The height and the hash of each block that holds a checkpoint, by which a host that has only
    /// this state can check a copy of the earlier log piece by piece.
    pub blocks: Vec<(Height, Digest)>,
}

impl Checkpoints {
    pub fn new(first: &Committee) -> Self {
        let (height, epoch, committee) = (Height(0), first.epoch(), first.digest());
        let anchor = Anchor { height, epoch, committee, pruned_through: height };
        Self { anchor, log_bytes: 0, unpruned: Vec::new(), blocks: Vec::new() }
    }

    /// The height of the last checkpoint that is followed by at least `history_bytes` of blocks.
    pub fn prunable(&self, retention: Retention) -> Height {
        let is_old =
            |(_, bytes): &&(Height, u64)| self.log_bytes - bytes >= retention.history_bytes;
        self.unpruned.iter().rfind(is_old).map_or(self.anchor.pruned_through, |old| old.0)
    }

    /// `block` is the height and the hash of the block that holds `checkpoint`.
    pub fn add(&mut self, checkpoint: Checkpoint, block: (Height, Digest), committee: &Committee) {
        self.blocks.push(block);
        self.unpruned.retain(|&(height, _)| height > checkpoint.pruned_through);
        self.unpruned.push((checkpoint.height, self.log_bytes));
        self.anchor = Anchor::new(checkpoint, committee);
    }
}
