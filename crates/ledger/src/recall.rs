//! Reads a host's own log back at a start, without believing it and without checking every seal.
//!
//! A certificate seals the hash of all the entries up to its own, so the last one proves the whole
//! log, provided that its committee is the true one. The certificate of each handover proves that.
//! So a restart costs one check for each term, however many blocks the terms had.

use crate::{Block, Certified, Chain, Claim, Digest, LogIndex, Rejection};

/// Seals are checked about this many at a time, which halves the cost of each and bounds memory.
const CLAIMS_PER_CHECK: usize = 230;

pub struct Recall {
    chain: Chain,
    /// The seals of handovers, not yet checked.
    handovers: Vec<Claim>,
    /// The seals of the last block, unless it is a handover.
    last: Vec<Claim>,
    forged: bool,
}

impl Recall {
    pub fn new(chain: Chain) -> Self {
        Self { chain, handovers: Vec::new(), last: Vec::new(), forged: false }
    }

    pub fn unproved(&self) -> &Chain {
        &self.chain
    }

    /// Takes the block that was written after the entry `previous`. Returns whether it fits there.
    pub fn add(&mut self, block: Block, previous: (LogIndex, Digest)) -> bool {
        let (epoch, height) = (self.chain.committee().epoch(), self.chain.height().next());
        let claims = self.chain.claims(&block, height, block.batch.after(previous).1).ok();
        let Some(claims) = claims.filter(|_| previous == self.chain.last()) else { return false };
        self.chain.install(Certified { block, previous: previous.1 });
        self.last = claims;
        if epoch != self.chain.committee().epoch() {
            self.handovers.append(&mut self.last);
        }
        if self.handovers.len() >= CLAIMS_PER_CHECK {
            self.check();
        }
        true
    }

    fn check(&mut self) {
        self.forged |= !self.handovers.is_empty() && !self.chain.verify(&self.handovers);
        self.handovers.clear();
    }

    /// The log, if committees have certified every entry in it.
    pub fn prove(mut self) -> Result<Chain, Rejection> {
        self.handovers.append(&mut self.last);
        self.check();
        if self.forged { Err(Rejection::BadSeal) } else { Ok(self.chain) }
    }
}
