//! [`Store`]: opening it after a restart, and appending records.

use std::io;
use std::sync::Arc;

use cordon_host::{KeptCheckpoint, LastVote, Prune, Record, Recovery};
use cordon_ledger::{Anchor, CertificateKind, Chain, Excerpt, Height, encode};

use crate::disk::Disk;
use crate::flush::{Flush, Flushed};
use crate::frame::{DiskFrame, FrameKey};
use crate::index::{self, FileSpan, Index, Kind};
use crate::limits::UNSYNCED_BYTES_KEPT_MAX;
use crate::newest_certificate::NewestCertificate;
use crate::notes;
use crate::prune::{PrunePlan, Pruned};
use crate::snapshot::{self, SavedSnapshot};
use crate::unordered::UnorderedCopies;

/// A host's records on the disk, with an index of them and a buffer of those that are not written
/// yet.
pub struct Store<D> {
    pub(crate) disk: Arc<D>,
    pub(crate) key: FrameKey,
    /// The size of the file, not counting `unflushed`.
    pub(crate) written: u64,
    /// The frames that have been appended since the last successful flush.
    pub(crate) unflushed: Vec<u8>,
    /// The frames at the end of the file that no sync covers yet. After a failed sync the kernel may
    /// have dropped their pages and marked them clean, so the only safe retry is to write them again.
    unsynced: Vec<u8>,
    /// Whether a flush has begun and not succeeded. If so, the next flush is a retry.
    is_flushing: bool,
    newest_certificate: NewestCertificate,
    pub(crate) index: Index,
    pub(crate) saved: Option<SavedSnapshot>,
    /// The snapshot's anchor or, if there is no snapshot, the one that the host trusts.
    anchor: Option<Anchor>,
    /// The latest checkpoint, until its snapshot has been written. A newer checkpoint replaces it.
    pending_checkpoint: Option<Arc<KeptCheckpoint>>,
    /// Whether the log depends on a checkpoint from peers that is not on the disk yet. If so, a
    /// flush fails unless it writes the snapshot.
    owes_snapshot: bool,
    /// A request to prune. The next flush tries it once, and only if the snapshot on the disk is at
    /// least as new as the request's state.
    pending_prune: Option<Box<Prune>>,
    /// The height through which the last flush prunes, while its copy may still take the store's place.
    pruning_through: Option<Height>,
    /// How often a pruned copy has taken the file's place, which moves every record.
    pub(crate) prunings: u64,
    last_vote: LastVote,
    /// Whether a binding vote has been appended since the note of the last vote was written.
    owes_last_vote: bool,
    copies: UnorderedCopies,
}

impl<D: Disk> Store<D> {
    /// Opens the store, and reads back the state that the host had saved. `genesis_chain` must have
    /// no blocks.
    ///
    /// `key` authenticates the records. It must be secret, or else an attacker could put a valid
    /// frame inside a captured input, where recovery could find it after damage.
    pub fn recover(
        disk: Arc<D>,
        key: [u8; 32],
        genesis_chain: Chain,
    ) -> io::Result<(Self, Recovery)> {
        let (mut store, mut records) = Self::open(disk, key)?;
        let mut recovery = Recovery::new(genesis_chain);
        store.last_vote = notes::read_last_vote(&*store.disk)?;
        recovery.note_last_vote(store.last_vote);
        let anchors = notes::read_anchors(&*store.disk)?;
        // The anchors are listed newest first. The older is trusted until the snapshot has been read,
        // because if the snapshot is lost, no peer may be able to supply the newer one's checkpoint yet.
        store.anchor = anchors.last().copied();
        store.anchor.into_iter().for_each(|anchor| recovery.trust(anchor));
        if let Some((saved, snapshot)) = snapshot::read(&*store.disk)
            && let Some(anchor) = snapshot.manifest.anchor().filter(|it| anchors.contains(it))
            && store.leads_to(&snapshot.manifest.excerpt)
            && recovery.resume(&snapshot, anchor, store.missing_through(anchor.height))
        {
            (store.saved, store.anchor) = (Some(saved), Some(anchor));
        }
        let mut copies = UnorderedCopies::load(&*store.disk, &store.key)?;
        store.skip_evidence(&mut records, &mut recovery)?;
        store.replay(records, recovery.chain().height(), |record| {
            // The last run may have stopped between syncing a certificate and copying it.
            if matches!(record, Record::Certificate(_)) {
                copies.add(&record);
            }
            recovery.add(record)
        })?;
        // The blocks that a host copied after a state transfer lie behind newer ones, which did not follow the log then.
        let later =
            (recovery.chain().height().next().0..).map_while(|it| store.reader().block(Height(it)));
        later.for_each(|logged| recovery.add(Record::Block(logged)));
        for record in copies.candidates() {
            if let Some((height, signature)) = record.proved()
                && store.index.candidates.get(height, signature).is_none()
            {
                recovery.note_copy(record);
            }
        }
        copies.certificate().into_iter().for_each(|it| recovery.note_last_certificate(it));
        copies.on_state(recovery.chain());
        store.copies = copies;
        Ok((store, recovery))
    }

    /// Whether the unbroken series of stored blocks that ends with `last` has the hashes that it demands.
    fn leads_to(&self, last: &Excerpt) -> bool {
        let batches = last.covered.iter().chain([&last.block.batch]);
        let mut head = batches.fold(last.previous, |previous, batch| batch.after(previous));
        let heights = (1..=last.height.0 + last.covered.len() as u64).rev();
        heights.map_while(|height| self.reader().block(Height(height))).all(|logged| {
            logged.block.batch.after(logged.previous)
                == std::mem::replace(&mut head, logged.previous)
        })
    }

    /// Nearly all of a member's store is proofs of signatures that its log has since ordered. The scan has checked
    /// those, and the host needs to know only that they are there. This reads the blocks ahead, to find which they are.
    fn skip_evidence(&self, records: &mut Records, recovery: &mut Recovery) -> io::Result<()> {
        let mut log = Recovery::new(recovery.chain().clone());
        // A host that has never had a seat has too few for that to pay.
        if !self.index.staged.is_empty() {
            let blocks = records.0.iter().filter(|it| matches!(it.kind, Kind::Block(_))).copied();
            self.replay(Records(blocks.collect()), log.chain().height(), |it| log.add(it))?;
        }
        for record in &mut records.0 {
            if let Kind::Proof { height, signature, has_candidate } = record.kind
                && log.chain().ordered_in(signature) >= Some(height)
            {
                record.kind = Kind::Unneeded;
                if has_candidate {
                    recovery.note_evidence(height, signature);
                }
            }
        }
        Ok(())
    }

    /// Opens the store and locates every intact record. [`Store::replay`] then reads the records.
    pub fn open(disk: Arc<D>, key: [u8; 32]) -> io::Result<(Self, Records)> {
        // After a failed sync the kernel goes on showing pages that it will never write. An earlier
        // process may have left such pages, and this one would take them to be saved.
        disk.drop_cache();
        let (size, key) = (disk.size()?, FrameKey(key));
        let (mut index, mut records) = (Index::default(), Vec::new());
        let read_at = |offset, into: &mut [u8]| {
            index::read_around_errors(&*disk, offset, into);
            Ok(())
        };
        index::scan(read_at, &key, size, |body, span, damaged| {
            index.add(body, span).map(|kind| records.push(FoundRecord { span, kind, damaged }))
        })?;
        let store = Self {
            disk,
            key,
            written: size,
            unflushed: Vec::new(),
            unsynced: Vec::new(),
            is_flushing: false,
            newest_certificate: NewestCertificate::default(),
            index,
            saved: None,
            anchor: None,
            pending_checkpoint: None,
            owes_snapshot: false,
            pending_prune: None,
            pruning_through: None,
            prunings: 0,
            last_vote: LastVote::default(),
            owes_last_vote: false,
            copies: UnorderedCopies::default(),
        };
        Ok((store, Records(records)))
    }

    /// Passes the records to `each`, oldest first, leaving out staged candidates and the blocks up to the height `known`.
    ///
    /// Damage that is followed by an intact record is reported as [`Record::Lost`]. Damage at the
    /// end of the file is not reported, because that is what a power cut leaves of a write that was
    /// never acknowledged.
    pub fn replay(
        &self,
        Records(records): Records,
        known: Height,
        mut each: impl FnMut(Record),
    ) -> io::Result<()> {
        for FoundRecord { span, kind, damaged } in records {
            if damaged {
                each(Record::Lost(true));
            }
            let is_needed = match kind {
                Kind::Block(height) => height > known,
                Kind::Unneeded => false,
                Kind::Proof { .. } | Kind::Other => true,
            };
            if is_needed {
                each(match self.reader().read(|_| Some(span)) {
                    // The scan decodes only the start of a block, so its entries may be of unknown kinds.
                    Err(error) if error.kind() == index::UNKNOWN => return Err(error),
                    // The scan has read this record, so any other error means that it has just been damaged.
                    read => read.unwrap_or(Record::Lost(true)),
                });
            }
        }
        Ok(())
    }

    /// Adds a record, which the next flush will write.
    pub fn append(&mut self, record: &Record) {
        self.append_without_reading(record, self.is_ordered(record));
    }

    /// Like [`Store::append`], for a caller that knows whether the log has ordered the signature that `record` proves.
    pub fn append_without_reading(&mut self, record: &Record, is_ordered: bool) {
        if let Record::Block(logged) = record {
            self.newest_certificate.on_block(logged);
            self.copies.on_block(logged);
            // The host may have become an archivist just after it chose to prune. It now relies on
            // the old blocks, so the pruning is cancelled.
            self.pending_prune.take_if(|prune| logged.height <= prune.through);
            self.pruning_through.take_if(|through| logged.height <= *through);
        }
        if let Record::WalRecord(height, wal_record) = record
            && let Some(vote) = self.last_vote.after(*height, wal_record)
        {
            (self.last_vote, self.owes_last_vote) = (vote, true);
        }
        let is_stored = record.proved().is_some_and(|it| self.index.blocks.contains_key(&it.0));
        if !(is_ordered && is_stored) {
            self.copies.add(record);
        }
        let Record::Certificate(newer) = record else { return self.buffer(record) };
        if let Some(older) = self.newest_certificate.replace(newer.clone()) {
            self.buffer(&Record::Certificate(older));
        }
    }

    /// Whether the record is a member's candidate that is saved only as evidence for a stored block.
    fn is_ordered(&self, record: &Record) -> bool {
        let Some((height, signature)) = record.proved() else { return false };
        self.reader().block(height).is_some_and(|it| it.block.batch.has_signature(signature))
    }

    /// Adds a record's frame to the buffer and to the index.
    fn buffer(&mut self, record: &Record) {
        // An archivist that fills a gap in its log also receives old blocks that it already has.
        if let (Record::Block(logged), Some(saved)) = (record, &self.saved)
            && logged.height <= saved.manifest.height()
            && let Some(stored) = self.index.blocks.get(&logged.height)
        {
            // The new copy is stored only if it may be needed. If the stored copy is covered, its
            // certificate may have been in the gap. If the new copy is cumulative, the blocks that
            // fill the gap may rely on its certificate.
            match (stored.kind, logged.block.kind) {
                (CertificateKind::Covered, _) => {}
                (CertificateKind::Ordinary, CertificateKind::Cumulative) => {}
                _ => return,
            }
        }
        let (offset, body) = (self.written + self.unflushed.len() as u64, encode(record));
        let span = FileSpan { offset, bytes: self.key.write(&body, &mut self.unflushed) as u32 };
        self.index.add(&body, span).expect("a record decodes as it was encoded");
    }

    /// Has the next flush write the snapshot of this checkpoint.
    pub fn keep(&mut self, keep: Box<KeptCheckpoint>) {
        self.owes_snapshot |= keep.skipped;
        self.copies.on_state(&keep.state);
        self.pending_checkpoint = Some(keep.into());
    }

    /// Has the next flush prune the store, if that would free enough space.
    pub fn prune(&mut self, prune: Box<Prune>) {
        self.pending_prune = Some(prune);
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.unflushed.len()
    }

    /// Prepares a write of all that is waiting. The caller must run only one flush at a time, and
    /// pass each successful result to [`Store::on_flushed`].
    pub fn flush(&mut self) -> Flush<D> {
        if let Some(certificate) = self.newest_certificate.take() {
            self.buffer(&Record::Certificate(certificate));
        }
        let size = self.written + self.unflushed.len() as u64;
        let pruning =
            self.pending_prune.take().and_then(|prune| PrunePlan::plan(*prune, &self.index, size));
        self.pruning_through = pruning.as_ref().map(|pruning| pruning.through);
        let is_retry = std::mem::replace(&mut self.is_flushing, true);
        if is_retry {
            self.copies.on_failure();
        }
        let again = if is_retry { &self.unsynced[..] } else { &[] };
        Flush {
            disk: self.disk.clone(),
            key: self.key.clone(),
            offset: self.written - again.len() as u64,
            bytes: [again, &self.unflushed].concat(),
            must_sync: self.unsynced.len() + self.unflushed.len() > UNSYNCED_BYTES_KEPT_MAX,
            last_vote: self.owes_last_vote.then_some(self.last_vote),
            copies: self.copies.due(),
            keep: self.pending_checkpoint.clone(),
            owes_snapshot: self.owes_snapshot,
            old_anchor: self.anchor,
            snapshot_height: self.saved.as_ref().map_or(Height(0), |saved| saved.manifest.height()),
            pruning,
        }
    }

    /// Records that a flush has succeeded, and switches to the pruned copy if the flush made one.
    pub fn on_flushed(&mut self, flushed: Flushed<D>) {
        let Flushed { end, is_synced, noted_vote, copied, keep, saved, pruned } = flushed;
        copied.into_iter().for_each(|copied| self.copies.on_written(copied));
        self.owes_last_vote &= noted_vote != Some(self.last_vote);
        let flushed = (end - self.written) as usize;
        if is_synced {
            self.unsynced = Vec::new();
        } else {
            self.unsynced.extend(&self.unflushed[..flushed]);
        }
        self.unflushed = self.unflushed.split_off(flushed);
        (self.written, self.is_flushing) = (end, false);
        if keep
            .zip(self.pending_checkpoint.as_ref())
            .is_some_and(|(done, due)| Arc::ptr_eq(&done, due))
        {
            (self.pending_checkpoint, self.owes_snapshot) = (None, false);
        }
        if let Some(saved) = saved {
            (self.anchor, self.saved) = (saved.manifest.anchor(), Some(saved));
        }
        let Some(Pruned { disk, index, size }) = pruned else { return };
        if self.pruning_through.is_none() {
            return self.disk.discard(disk);
        }
        if self.disk.adopt(disk).is_ok() {
            (self.index, self.written, self.unsynced) = (index, size, Vec::new());
            self.prunings += 1;
            let mut at = 0;
            while let DiskFrame::Intact(body, bytes) = self.key.read(&self.unflushed[at..]) {
                let span = FileSpan { offset: size + at as u64, bytes: bytes as u32 };
                self.index.add(body, span).expect("a record decodes as it was encoded");
                at += bytes;
            }
        }
    }
}

/// The records that a store saved when it was opened.
pub struct Records(Vec<FoundRecord>);

/// Where one intact record is.
#[derive(Clone, Copy)]
struct FoundRecord {
    span: FileSpan,
    kind: Kind,
    /// Whether there is damage just before the record.
    damaged: bool,
}
