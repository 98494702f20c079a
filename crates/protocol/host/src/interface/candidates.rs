//! Finds which of the candidates on a disk is the evidence for a signature.
//!
//! The set of hosts that may report changes with the log, so a candidate is valid only for the
//! block for which it was checked. The candidate's record names that block's height. Nothing else
//! on the disk is consulted, so damage to the log cannot make a valid candidate look stale, or a
//! stale one valid.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{Height, Signature};

use super::record::Record;

/// An index of saved candidates. The store notes where each one is. A host notes only that the disk
/// has it, and so uses `()` as the `Place`.
pub struct Candidates<Place> {
    places: BTreeMap<(Height, Signature), Place>,
    doubtful: BTreeSet<(Height, Signature)>,
    unreproduced: BTreeSet<(Height, Signature)>,
}

impl<Place> Default for Candidates<Place> {
    fn default() -> Self {
        Self { places: BTreeMap::new(), doubtful: BTreeSet::new(), unreproduced: BTreeSet::new() }
    }
}

impl<Place> Candidates<Place> {
    /// Takes every record that is read or written, in any order.
    pub fn add(&mut self, record: &Record, place: Place) {
        if let Some((height, candidate)) = record.candidate() {
            self.insert(height, candidate.signature, place);
        } else if let Record::Unreproduced(height, candidate) = record
            && let Entry::Vacant(vacant) = self.places.entry((*height, candidate.signature))
        {
            self.unreproduced.insert(*vacant.key());
            vacant.insert(place);
        } else if let Record::Rivals(height, rivals) = record
            && let Some((first, _)) = rivals.all.first()
        {
            if rivals.is_sure {
                self.insert(*height, first.signature, place);
            } else if let Entry::Vacant(vacant) = self.places.entry((*height, first.signature)) {
                self.doubtful.insert(*vacant.key());
                vacant.insert(place);
            }
        }
    }

    pub(crate) fn insert(&mut self, height: Height, signature: Signature, place: Place) {
        self.places.insert((height, signature), place);
        self.doubtful.remove(&(height, signature));
        self.unreproduced.remove(&(height, signature));
    }

    /// The candidate with which the block at `height` ordered `signature`, or the rivals that stand in for it.
    pub fn get(&self, height: Height, signature: Signature) -> Option<&Place> {
        self.places.get(&(height, signature))
    }

    /// The candidates that this host has only on the members' word.
    pub(crate) fn unreproduced(&self) -> &BTreeSet<(Height, Signature)> {
        &self.unreproduced
    }

    /// Whether there are only rivals, which may all be false.
    pub(crate) fn is_doubtful(&self, height: Height, signature: Signature) -> bool {
        self.doubtful.contains(&(height, signature))
    }
}
