//! The messages of state transfer, and of copying the whole log. The `storage`
//! module says how they are used.

use bytes::Bytes;
use cordon_ledger::{Block, Digest, Epoch, Excerpt, Handover, Height, Manifest};
use serde::{Deserialize, Serialize};

pub use crate::limits::PER_ANSWER_MAX;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Answers a `Pull` for blocks that the sender no longer keeps.
    Pruned,
    /// A host whose log is this long asks for a checkpoint. A peer answers if it has a later one.
    WantOffer(Height),
    Offer(Manifest),
    /// Asks for the handovers from this epoch's on.
    WantHandovers(Epoch),
    /// The list is empty if the sender has pruned the first one.
    Handovers(Vec<Handover>),
    /// Asks for a chunk of the state at this height, by its number.
    WantChunk(Height, u32),
    Chunk(Height, u32, Bytes),
    WantCertificates(Vec<Height>),
    Certificates(Vec<Excerpt>),
    /// A host that is copying the whole log asks for a page of blocks from this height.
    WantHistory(Height),
    History(Height, Vec<Block>),
    /// Asks for the hash of each chunk of this module.
    WantModuleHashes(Digest),
    ModuleHashes(Digest, Vec<Digest>),
    /// A host that is fetching this module tells its neighbours that it has this many chunks, from the first on.
    ModuleExtent(Digest, u32),
    /// Asks a holder of this module to dial the sender, and to stream the module to it. Only the two shells see this.
    WantStream {
        module: Digest,
        ticket: Digest,
    },
}

impl Message {
    /// About how many bytes the message takes on the wire.
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Offer(manifest) => manifest.excerpt.bytes() + 32 * manifest.chunks.len(),
            Self::Handovers(all) => all.iter().map(Handover::bytes).sum(),
            Self::Chunk(_, _, bytes) => bytes.len(),
            Self::Certificates(all) => all.iter().map(Excerpt::bytes).sum(),
            Self::History(_, blocks) => blocks.iter().map(Block::bytes).sum(),
            Self::ModuleHashes(_, hashes) => 32 * hashes.len(),
            _ => 0,
        }
    }
}
