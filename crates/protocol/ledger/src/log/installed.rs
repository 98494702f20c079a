//! A block that has been applied to the state.

use std::sync::Arc;

use crate::{Block, Committee, Digest, Entry, Height, HostId, LogIndex};

/// A block together with its position in the log and the committee that certified it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Installed {
    pub block: Block,
    pub height: Height,
    /// The index and hash of the entry before this block's first.
    pub previous: (LogIndex, Digest),
    pub committee: Arc<Committee>,
    /// A bitmap of the seats that sealed the block's certificate, or the cumulative certificate
    /// that covers the block.
    pub signers: u128,
    /// The digest of the next committee, if the block is a handover.
    pub successor: Option<Digest>,
}

impl Installed {
    /// Each entry, with its index and hash.
    pub fn entries(&self) -> impl Iterator<Item = (LogIndex, Digest, &Entry)> {
        self.block.batch.hashed(self.previous)
    }

    /// The members whose seals stand behind `entry`. For a signature, each correct one of them has replayed it.
    pub fn signers_of(&self, entry: &Entry) -> Vec<HostId> {
        let vouched = |it| self.block.certificate.vouchers_signers(&self.committee, it);
        entry.signature().and_then(vouched).map_or_else(|| self.signers().collect(), |it| it.1)
    }

    pub fn signers(&self) -> impl Iterator<Item = HostId> {
        let seats = self.committee.seats().filter(|seat| self.signers >> seat.0 & 1 == 1);
        seats.map(|seat| self.committee.host_of(seat))
    }
}
