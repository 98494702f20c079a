//! Checks the certificate of each signature in a checkpoint that came from peers.
//!
//! The members who seal a checkpoint need not have replayed the exploits that are in it. A host
//! therefore does not use such a state until it has checked, for each signature that it would
//! enforce, the 2f+1 seals of the members who did replay the exploit.

use std::collections::BTreeMap;

use crate::{
    Chain, Digest, Entry, Excerpt, Height, Installed, LogIndex, Rejection, Signature, Snapshot,
};

/// A state whose checkpoint has been checked, but whose signatures' certificates may not have been.
pub struct UnprovedCheckpoint {
    chain: Chain,
    /// The signatures whose certificates are still to be checked, by the block that holds them.
    owed: BTreeMap<Height, Vec<(LogIndex, Signature)>>,
}

impl Chain {
    /// Checks a snapshot that peers sent. The result still needs the block of each signature in
    /// force, except for blocks that this chain already has and blocks for which `checked` is true.
    pub fn receive(
        &self,
        snapshot: &Snapshot,
        committee: Digest,
        checked: impl Fn(Height) -> bool,
    ) -> Result<UnprovedCheckpoint, Rejection> {
        let chain = self.restore(snapshot, committee)?;
        let mut owed = BTreeMap::<_, Vec<_>>::new();
        for (build, state) in chain.services().enforced() {
            for (&bug, &index) in state.ordered.iter() {
                let height = chain.certifiers.height(index).ok_or(Rejection::FalseCheckpoint)?;
                if index > self.last.0 && !checked(height) {
                    owed.entry(height).or_default().push((index, Signature { build, bug }));
                }
            }
        }
        Ok(UnprovedCheckpoint { chain, owed })
    }
}

impl UnprovedCheckpoint {
    /// The heights of the blocks that are still needed, in ascending order.
    pub fn owed(&self) -> impl Iterator<Item = Height> {
        self.owed.keys().copied()
    }

    /// Checks those of `excerpts` that are still needed, and returns their blocks. If any excerpt
    /// is false, none is accepted.
    pub fn prove(&mut self, excerpts: &[Excerpt]) -> Result<Vec<Installed>, Rejection> {
        let (mut proved, mut claims) = (Vec::<Installed>::new(), Vec::new());
        for excerpt in excerpts {
            let is_new = proved.last().is_none_or(|last| last.height < excerpt.height);
            if !is_new || !self.owed.contains_key(&excerpt.height) {
                continue;
            }
            let (blocks, seals) = excerpt.unpack(&self.chain)?;
            let committee = excerpt.seats.committee.digest();
            let is_logged = blocks.last().is_some_and(|cover| self.is_in_the_log(cover));
            if !is_logged || !blocks.iter().all(|block| self.agrees_with(block, committee)) {
                return Err(Rejection::FalseCheckpoint);
            }
            proved.extend(blocks);
            claims.extend(seals);
        }
        if !self.chain.verify(&claims) {
            return Err(Rejection::BadSeal);
        }
        proved.iter().for_each(|block| drop(self.owed.remove(&block.height)));
        Ok(proved)
    }

    /// Whether `block` is the log's own, and so is every block that it covers. Its seals do not show
    /// that, since its committee's keys may have leaked, and the host is going to save it.
    fn is_in_the_log(&self, block: &Installed) -> bool {
        let (_, hash) = block.block.batch.after(block.previous);
        self.chain.certifiers.has_head(block.height, block.seats().head(hash))
    }

    /// Whether `block` holds each signature that the state says it does, and `committee` sat then.
    fn agrees_with(&self, block: &Installed, committee: Digest) -> bool {
        self.owed.get(&block.height).into_iter().flatten().all(|&(index, signature)| {
            let place = index.0.checked_sub(block.previous.0.next().0);
            let entry = place.and_then(|place| block.block.batch.entries().get(place as usize));
            entry == Some(&Entry::Signature(signature))
                && self.chain.certifiers.term(index).is_some_and(|term| term.digest == committee)
        })
    }

    /// The chain, once every signature that it enforces has been checked.
    pub fn finish(&self) -> Option<Chain> {
        self.owed.is_empty().then(|| self.chain.clone())
    }
}
