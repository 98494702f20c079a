//! Finds which of the candidates on a disk is the evidence for a signature.
//!
//! The set of hosts that may report changes with the log, so a candidate is valid only for the
//! block for which it was checked. The candidate's record names that block's height. Nothing else
//! on the disk is consulted, so damage to the log cannot make a valid candidate look stale, or a
//! stale one valid.

use std::collections::BTreeMap;

use cordon_ledger::{Height, Signature};

use super::record::Record;

/// An index of saved candidates. The store notes where each one is. A host notes only that the disk
/// has it, and so uses `()` as the `Place`.
pub struct Candidates<Place>(BTreeMap<(Height, Signature), Place>);

impl<Place> Default for Candidates<Place> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Place> Candidates<Place> {
    /// Takes every record that is read or written, in any order.
    pub fn add(&mut self, record: &Record, place: Place) {
        if let Some((height, candidate)) = record.candidate() {
            self.insert(height, candidate.signature, place);
        }
    }

    pub(crate) fn insert(&mut self, height: Height, signature: Signature, place: Place) {
        self.0.insert((height, signature), place);
    }

    /// The candidate with which the block at `height` ordered `signature`.
    pub fn get(&self, height: Height, signature: Signature) -> Option<&Place> {
        self.0.get(&(height, signature))
    }
}
