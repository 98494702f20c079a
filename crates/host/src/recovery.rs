//! Rebuilds a host from its records, oldest first. Every certificate is checked again.

use std::collections::BTreeSet;

use cordon_committee::Note;
use cordon_ledger::{Block, Chain, Height, HostId, Signature, Standing};

use crate::{Catch, Record};

/// Certificates are checked this many at a time, which halves the cost of each.
const BLOCKS_PER_CHECK: usize = 128;

pub struct Recovery {
    pub(crate) chain: Chain,
    pub(crate) first_committee: Vec<HostId>,
    unchecked: Vec<Block>,
    /// For the greatest height that has any.
    pub(crate) notes: (Height, Vec<Note>),
    pub(crate) voted_through: Height,
    pub(crate) catches: Vec<Catch>,
    pub(crate) evidence: BTreeSet<Signature>,
    pub(crate) lost: bool,
}

impl Recovery {
    pub fn new(chain: Chain) -> Self {
        Self {
            first_committee: chain.committee().hosts().collect(),
            chain,
            unchecked: Vec::new(),
            notes: (Height(0), Vec::new()),
            voted_through: Height(0),
            catches: Vec::new(),
            evidence: BTreeSet::new(),
            lost: false,
        }
    }

    pub fn add(&mut self, record: Record) {
        self.evidence.extend(record.evidence().map(|case| case.signature));
        match record {
            Record::Block(logged) => {
                // Blocks after a gap are of no use; they will be fetched again.
                if logged.height.0 == self.chain.height().0 + self.unchecked.len() as u64 + 1 {
                    self.unchecked.push(logged.block);
                }
                if self.unchecked.len() == BLOCKS_PER_CHECK {
                    self.check();
                }
            }
            Record::Note(height, note) => {
                if !matches!(note, Note::Proof(..)) {
                    self.voted_through = self.voted_through.max(height);
                }
                if height > self.notes.0 {
                    self.notes = (height, Vec::new());
                }
                if height == self.notes.0 && !self.notes.1.contains(&note) {
                    self.notes.1.push(note);
                }
            }
            Record::Catch(catch) => self.catches.push(catch),
            Record::Lost(lost) => self.lost = lost,
            Record::Evidence(_) => {}
        }
    }

    /// The log so far.
    pub fn chain(&mut self) -> &Chain {
        self.check();
        &self.chain
    }

    pub(crate) fn check(&mut self) {
        let catches = &mut self.catches;
        let checked = self.chain.extend(&self.unchecked, |chain, _| {
            let settled = |signature| matches!(chain.standing(signature), Standing::Enforced(_));
            catches.retain(|catch| !catch.signatures().all(settled));
        });
        self.lost |= checked.is_err();
        self.unchecked.clear();
    }
}
