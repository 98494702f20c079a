//! What a host keeps on its disk.

use bytes::Bytes;
use cordon_committee::Note;
use cordon_ledger::{
    Block, BugId, BuildId, Case, Certificate, Digest, Epoch, Height, HostId, Installed, LogIndex,
    Signature,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Block(LoggedBlock),
    /// A member's proofs, votes and locks for the block at this height.
    Note(Height, Note),
    /// A copy as earlier versions wrote it. It is still read, since it may be the last.
    UndatedCase(Case),
    Catch(Catch),
    /// Whether this disk is known to have lost something that the host has not yet made good.
    Lost(bool),
    /// A copy of the evidence for a signature that the block at this height certified.
    Case(Height, Case),
    /// How far a member had counted through the term. The last one holds.
    TermAge(crate::TermAge),
    /// A certificate of confirmation, so that a restart does not forget what it enforces.
    Certificate(Certificate),
}

/// A block, with what it takes to show it without reading the log before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedBlock {
    pub height: Height,
    pub epoch: Epoch,
    pub previous: (LogIndex, Digest),
    pub block: Block,
    pub signers: Vec<HostId>,
    /// By this host's wall clock, since 1970.
    pub logged_at_us: u64,
    /// For each signature in turn, how long before that this host had begun to enforce it.
    pub enforced_before_us: Vec<u64>,
}

impl LoggedBlock {
    pub fn new(installed: &Installed, logged_at_us: u64) -> Self {
        Self {
            height: installed.height,
            epoch: installed.committee.epoch(),
            previous: installed.previous,
            block: installed.block.clone(),
            signers: installed.signers().collect(),
            logged_at_us,
            enforced_before_us: Vec::new(),
        }
    }

    /// When this host first enforced the block's entry at `index`. Signatures come first in a block.
    pub fn enforced_at_us(&self, index: LogIndex) -> u64 {
        let nth = index.0.saturating_sub(self.previous.0.next().0) as usize;
        self.logged_at_us.saturating_sub(self.enforced_before_us.get(nth).copied().unwrap_or(0))
    }
}

/// An input that this host's detector caught, and the bugs that it trips.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catch {
    pub build: BuildId,
    pub bugs: Vec<BugId>,
    pub input: Bytes,
}

impl Catch {
    pub fn signatures(&self) -> impl Iterator<Item = Signature> {
        self.bugs.iter().map(|&bug| Signature { build: self.build, bug })
    }
}

/// Never prints the input.
impl std::fmt::Debug for Catch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Catch({:?}, {} bytes)", self.signatures().collect::<Vec<_>>(), self.input.len())
    }
}
