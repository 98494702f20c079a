//! The position in the store of each block and each candidate. The index is kept only in memory,
//! and is rebuilt at a start by scanning the whole file.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use cordon_host::{Candidates, Record};
use cordon_ledger::{CertificateKind, Digest, Epoch, Height, LogIndex, Signature};

use crate::disk::Disk;
use crate::frame::{DiskFrame, FORMAT, FRAME_BYTES_MAX, FrameKey};
use crate::limits::{PAGE_BYTES, READ_AHEAD_BYTES};

/// The position of one frame in the store.
#[derive(Clone, Copy)]
pub(crate) struct FileSpan {
    pub offset: u64,
    pub bytes: u32,
}

/// Where a block is stored, and the facts about it that are needed without reading it.
#[derive(Clone, Copy)]
pub(crate) struct IndexedBlock {
    pub span: FileSpan,
    pub epoch: Epoch,
    /// The index of the entry before the block's first.
    pub previous: LogIndex,
    pub kind: CertificateKind,
}

#[derive(Default)]
pub(crate) struct Index {
    /// The stored blocks, with gaps where blocks were pruned or damaged. If a block was written
    /// twice, the later copy is indexed.
    pub blocks: BTreeMap<Height, IndexedBlock>,
    pub candidates: Candidates<FileSpan>,
    /// The digest and the position of each capture, under both that digest and its trimmed input's.
    pub originals: BTreeMap<Digest, (Digest, FileSpan)>,
    pub staged: BTreeMap<(Epoch, Signature), FileSpan>,
    /// The detections that no pruning may drop.
    pub unsettled: BTreeSet<Digest>,
}

/// What a start must know of a record to decide whether to read it again.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Block(Height),
    /// A signature's voucher, its candidate or both, as saved for the block at this height.
    Proof {
        height: Height,
        signature: Signature,
        has_candidate: bool,
    },
    /// A host has no use for its contents at a start.
    Unneeded,
    Other,
}

impl Index {
    /// Indexes the intact record `body`. Most records are blocks, and only the start of a block is
    /// decoded.
    pub fn add(&mut self, body: &[u8], span: FileSpan) -> io::Result<Kind> {
        match Record::block_heading(body) {
            Some((height, epoch, (previous, _), kind)) => {
                self.blocks.insert(height, IndexedBlock { span, epoch, previous, kind });
                return Ok(Kind::Block(height));
            }
            None => match decode(body)? {
                Record::Original(trimmed, input) => {
                    let digest = Digest::of_bytes(&input);
                    self.originals.extend([trimmed, digest].map(|key| (key, (digest, span))));
                }
                Record::Unsettled { id, .. } => _ = self.unsettled.insert(id),
                Record::Settled(id) => _ = self.unsettled.remove(&id),
                Record::Staged(epoch, it) => {
                    self.staged.insert((epoch, it.signature), span);
                    return Ok(Kind::Unneeded);
                }
                record => {
                    self.candidates.add(&record, span);
                    let candidate = record.candidate().map(|(height, it)| (height, it.signature));
                    if let Some((height, signature)) = candidate.or(record.proved()) {
                        let has_candidate = candidate.is_some();
                        return Ok(Kind::Proof { height, signature, has_candidate });
                    }
                }
            },
        }
        Ok(Kind::Other)
    }

    /// Finds the last block that passes `test`, by binary search. The test must hold for a prefix
    /// of the log, and for no later block.
    pub fn last_where(&self, test: impl Fn(&IndexedBlock) -> bool) -> Option<Height> {
        let (mut low, mut high, mut found) = (0, self.blocks.last_key_value()?.0.0, None);
        while low <= high {
            let middle = low + (high - low) / 2;
            match self.blocks.range(Height(middle)..).next().filter(|(_, slot)| test(slot)) {
                Some((&height, _)) => (low, found) = (height.0.checked_add(1)?, Some(height)),
                None if middle == 0 => break,
                None => high = middle - 1,
            }
        }
        found
    }

    /// The block whose certificate proves the block at `height`, which is that same block unless it
    /// is covered.
    pub fn certificate_for(&self, height: Height) -> Option<Height> {
        if self.blocks.get(&height)?.kind != CertificateKind::Covered {
            return Some(height);
        }
        let later = self.blocks.range(height..).zip(height.0..);
        let mut consecutive =
            later.map_while(|(block, wanted)| (block.0.0 == wanted).then_some(block));
        Some(*consecutive.find(|(_, slot)| slot.kind == CertificateKind::Cumulative)?.0)
    }

    /// The last block up to `height` that the store lacks, or 0 if it lacks none.
    pub fn last_missing(&self, height: Height) -> Height {
        let held = self.blocks.range(..=height).rev().zip((1..=height.0).rev());
        Height(height.0 - held.take_while(|((held, _), wanted)| held.0 == *wanted).count() as u64)
    }
}

/// Decodes an intact record. An error is of the kind [`UNKNOWN`].
pub(crate) fn decode(body: &[u8]) -> io::Result<Record> {
    let advice = "a newer version of Cordon wrote a kind of record that this one does not know; \
        it is left as it was, so upgrade this host";
    cordon_ledger::decode(body).ok_or_else(|| io::Error::new(UNKNOWN, advice))
}

/// The kind of error for data that is not damaged, but is of a format that this version does not know.
pub(crate) const UNKNOWN: io::ErrorKind = io::ErrorKind::Unsupported;

fn check_version(version: u8) -> io::Result<()> {
    FORMAT.check(version.into()).map_err(|error| io::Error::new(UNKNOWN, error))
}

/// Fails if the file that begins with `start` was written before the first release.
fn check_start(key: &FrameKey, start: &[u8]) -> io::Result<()> {
    let advice = "its format is that of the builds before 0.1.0, such as commit b254e36, which no \
        release reads; it is left as it was, so use the build that wrote it, or found a new fleet";
    if key.is_unreleased(start) { Err(io::Error::new(UNKNOWN, advice)) } else { Ok(()) }
}

/// Reads as [`Disk::read_at`] does, but gives zeros for each page that cannot be read. A disk reports
/// a damaged sector by an error, and a scan takes the zeros for damage.
pub(crate) fn read_around_errors(disk: &impl Disk, mut offset: u64, mut into: &mut [u8]) {
    if disk.read_at(offset, into).is_ok() {
        return;
    }
    while !into.is_empty() {
        let bytes = into.len().min((PAGE_BYTES - offset % PAGE_BYTES) as usize);
        let (page, rest) = into.split_at_mut(bytes);
        if disk.read_at(offset, page).is_err() {
            page.fill(0);
        }
        (offset, into) = (offset + bytes as u64, rest);
    }
}

/// Passes each intact record in the first `size` bytes to `each`, with its position and whether
/// there is damage just before it. Damage is skipped one byte at a time. It fails if the file has another format.
pub(crate) fn scan(
    read_at: impl Fn(u64, &mut [u8]) -> io::Result<()>,
    key: &FrameKey,
    size: u64,
    mut each: impl FnMut(&[u8], FileSpan, bool) -> io::Result<()>,
) -> io::Result<()> {
    let (mut window, mut start, mut at) = (Vec::new(), 0, 0);
    let (mut damaged, mut first_intact) = (false, None);
    while start + (at as u64) < size {
        let offset = start + at as u64;
        match key.read(&window[at..]) {
            DiskFrame::Short(need) if offset + need as u64 <= size => {
                window.resize(need.max(READ_AHEAD_BYTES).min((size - offset) as usize), 0);
                read_at(offset, &mut window)?;
                (start, at) = (offset, 0);
            }
            DiskFrame::Short(_) if at == window.len() => break,
            DiskFrame::Short(_) | DiskFrame::Damaged => (at, damaged) = (at + 1, true),
            DiskFrame::OtherVersion(version) => return check_version(version),
            DiskFrame::Intact(body, bytes) => {
                each(body, FileSpan { offset, bytes: bytes as u32 }, std::mem::take(&mut damaged))?;
                first_intact.get_or_insert(offset);
                at += bytes;
            }
        }
    }
    window.resize(first_intact.unwrap_or(size).min(FRAME_BYTES_MAX as u64) as usize, 0);
    read_at(0, &mut window)?;
    check_start(key, &window)
}
