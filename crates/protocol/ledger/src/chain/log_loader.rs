//! Reads a host's own log back at a start, without trusting the disk and without checking every
//! seal.
//!
//! A certificate seals the hash of all the entries up to its own block, so the last certificate
//! proves the whole log, provided that its committee is the true one. To establish that, f+1 seals
//! on each handover are enough: one of them is by a correct member, who had the log up to there and
//! had checked each new member's key. A restart therefore costs half a certificate for each term
//! since the host's snapshot.

use crate::limits::CLAIMS_PER_CHECK;
use crate::{Block, Chain, Digest, Installed, LogIndex, Rejection, SealClaim};

/// Applies blocks as they are read, and yields the chain only after [`LogLoader::prove`] has
/// checked it.
pub struct LogLoader {
    chain: Chain,
    /// The seals of handovers that have yet to be checked.
    unchecked: Vec<SealClaim>,
    /// The last block so far. The certificates of the others are not read, since their vouchers are slow to check.
    last: Option<Installed>,
    forged: bool,
}

impl LogLoader {
    pub fn new(chain: Chain) -> Self {
        Self { chain, unchecked: Vec::new(), last: None, forged: false }
    }

    /// The state so far, whose seals may not have been checked yet.
    pub fn unproved(&self) -> &Chain {
        &self.chain
    }

    /// Adds a run, which is a block with a certificate preceded by any blocks that it covers. The
    /// run was stored as following the entry `previous`. Returns whether it extends the log.
    pub fn add(&mut self, run: Vec<Block>, previous: (LogIndex, Digest)) -> bool {
        let Ok(certified) = self.chain.unpack(&run, |_, _, _| Ok(())) else { return false };
        if previous != self.chain.last() {
            return false;
        }
        certified.into_iter().for_each(|block| self.last = Some(self.chain.install(block)));
        if self.last.as_ref().is_some_and(|last| last.successor.is_some()) {
            self.take_last_seals(self.chain.committee().weak_quorum());
        }
        if self.unchecked.len() >= CLAIMS_PER_CHECK {
            self.check();
        }
        true
    }

    fn take_last_seals(&mut self, count: usize) {
        let Some(last) = &self.last else { return };
        match last.seats().block_claims(&self.chain, last.height, self.chain.last().1, &last.block)
        {
            Ok(claims) => self.unchecked.extend(claims.into_iter().take(count)),
            Err(_) => self.forged = true,
        }
    }

    fn check(&mut self) {
        self.forged |= !self.unchecked.is_empty() && !self.chain.verify(&self.unchecked);
        self.unchecked.clear();
    }

    /// Checks the remaining seals, and returns the chain if committees have certified every entry.
    pub fn prove(mut self) -> Result<Chain, Rejection> {
        self.take_last_seals(usize::MAX);
        self.check();
        if self.forged { Err(Rejection::BadSeal) } else { Ok(self.chain) }
    }
}
