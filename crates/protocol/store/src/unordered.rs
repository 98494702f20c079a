//! A second copy, beside the keys, of what a member's seals on lists of signatures commit it to.
//!
//! A seal stays valid after the loss of the data folder, and no other member need know of it. So the
//! member must itself remember the signatures that it may have sealed, which every later list must have,
//! and the certificate that it has gone past. With these, a lost disk is no worse for confirmation than
//! a restart. The copies are written after the store's sync, and before that sync is answered.

use std::collections::BTreeMap;
use std::io;

use cordon_host::{LoggedBlock, Record};
use cordon_ledger::{Certificate, Chain, Height, Signature, encode};

use crate::disk::{Disk, SideFile};
use crate::frame::FrameKey;
use crate::index;
use crate::limits::STALE_COPIES_BYTES_MAX;

struct CandidateCopy {
    record: Record,
    /// The height of the block for which the candidate was saved.
    saved_for: Height,
    /// A height at which the log has ordered the signature, or has no more use for it.
    settled_at: Option<Height>,
    /// The value of `changes` once it had been added.
    change: u64,
}

#[derive(Default)]
pub(crate) struct UnorderedCopies {
    candidates: BTreeMap<Signature, CandidateCopy>,
    /// The newest certificate, and the value of `changes` once it had been added.
    certificate: Option<(Certificate, u64)>,
    /// How many records have been added, and how many of those the file accounts for.
    changes: u64,
    written_changes: u64,
    /// The size of the file, and its size when it was last replaced. They are unknown after a start,
    /// when the file may be torn or not synced.
    sizes: Option<(usize, usize)>,
}

/// One write of copies.
pub(crate) struct CopiesWrite {
    records: Vec<Record>,
    changes: u64,
    /// The sizes of the file, if the records are to be added to it and not to replace it.
    extends: Option<(usize, usize)>,
}

/// Proof that a [`CopiesWrite`] is durable.
pub(crate) struct CopiesWritten {
    changes: u64,
    sizes: (usize, usize),
}

impl UnorderedCopies {
    /// Reads the copies that are intact.
    pub fn load(disk: &impl Disk, key: &FrameKey) -> io::Result<Self> {
        let file = disk.load(SideFile::Unordered, 0, usize::MAX).unwrap_or_default();
        let read_at = |offset, into: &mut [u8]| {
            into.copy_from_slice(&file[offset as usize..][..into.len()]);
            Ok(())
        };
        let mut copies = Self::default();
        index::scan(read_at, key, file.len() as u64, |body, _, _| {
            index::decode(body).map(|record| copies.add(&record))
        })
        .map_err(|error| io::Error::new(error.kind(), format!("keys/unordered: {error}")))?;
        copies.written_changes = copies.changes;
        Ok(copies)
    }

    pub fn candidates(&self) -> impl Iterator<Item = &Record> {
        self.candidates.values().map(|copy| &copy.record)
    }

    pub fn certificate(&self) -> Option<&Certificate> {
        self.certificate.as_ref().map(|(certificate, _)| certificate)
    }

    /// Takes a record that is a signature's proof or a newer certificate, and ignores any other.
    pub fn add(&mut self, record: &Record) {
        let change = self.changes + 1;
        match (record, record.proved()) {
            (_, Some((saved_for, signature))) => {
                let copy =
                    CandidateCopy { record: record.clone(), saved_for, settled_at: None, change };
                self.candidates.insert(signature, copy);
            }
            (Record::Certificate(newer), _)
                if self.certificate().is_none_or(|it| it.sequence() < newer.sequence()) =>
            {
                self.certificate = Some((newer.clone(), change));
            }
            _ => return,
        }
        self.changes = change;
    }

    /// A copy is dropped one block after the one that settles it. That one is then on the disks of a
    /// quorum, so the member gets it back before it seals anything.
    pub fn on_block(&mut self, logged: &LoggedBlock) {
        self.candidates.retain(|_, copy| copy.settled_at.is_none_or(|at| at >= logged.height));
        for signature in logged.block.batch.signatures() {
            let copy = self.candidates.get_mut(&signature);
            if let Some(copy) = copy.filter(|copy| copy.saved_for <= logged.height) {
                copy.settled_at.get_or_insert(logged.height);
            }
        }
    }

    /// Finds the copies that were settled by an upgrade, or by blocks that have not been appended.
    pub fn on_state(&mut self, state: &Chain) {
        for (&signature, copy) in &mut self.candidates {
            let is_closed = copy.saved_for <= state.height() && !state.is_open(signature);
            if is_closed || state.ordered_in(signature) >= Some(copy.saved_for) {
                copy.settled_at.get_or_insert(state.height());
            }
        }
    }

    /// What the next sync must write, if anything. A host with no unordered candidate seals no list, so
    /// it writes nothing.
    pub fn due(&self) -> Option<CopiesWrite> {
        let is_unordered = |copy: &CandidateCopy| copy.settled_at.is_none();
        if self.changes == self.written_changes || !self.candidates.values().any(is_unordered) {
            return None;
        }
        let has_room = |&(size, first): &(usize, usize)| size <= 2 * first + STALE_COPIES_BYTES_MAX;
        let extends = self.sizes.filter(has_room);
        let after = extends.map_or(0, |_| self.written_changes);
        let candidates = self.candidates.values().filter(|copy| copy.change > after);
        let certificate = self.certificate.iter().filter(|(_, change)| *change > after);
        let records = (candidates.map(|copy| copy.record.clone()))
            .chain(certificate.map(|(it, _)| Record::Certificate(it.clone())));
        Some(CopiesWrite { records: records.collect(), changes: self.changes, extends })
    }

    /// A flush has failed, and may have torn the file.
    pub fn on_failure(&mut self) {
        self.sizes = None;
    }

    pub fn on_written(&mut self, CopiesWritten { changes, sizes }: CopiesWritten) {
        (self.written_changes, self.sizes) = (changes, Some(sizes));
    }
}

impl CopiesWrite {
    pub fn run(self, disk: &impl Disk, key: &FrameKey) -> io::Result<CopiesWritten> {
        let mut bytes = Vec::new();
        self.records.iter().for_each(|record| _ = key.write(&encode(record), &mut bytes));
        match self.extends {
            Some(_) => disk.extend(SideFile::Unordered, &bytes)?,
            None => disk.replace(SideFile::Unordered, &[&bytes], true)?,
        }
        let (before, first) = self.extends.unwrap_or((0, bytes.len()));
        Ok(CopiesWritten { changes: self.changes, sizes: (before + bytes.len(), first) })
    }
}
