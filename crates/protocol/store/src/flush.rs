//! The slow part of saving: writing and syncing records, writing a snapshot, and pruning.

use std::io;
use std::sync::Arc;

use cordon_host::{KeptCheckpoint, LastVote};
use cordon_ledger::{Anchor, Height};

use crate::disk::{Disk, SideFile};
use crate::frame::FrameKey;
use crate::notes::encode_last_vote;
use crate::prune::{PrunePlan, Pruned};
use crate::snapshot::{self, SavedSnapshot};
use crate::unordered::{CopiesWrite, CopiesWritten};

/// One write to the disk. It runs without access to the [`crate::Store`], so other threads can use
/// the store while the disk is busy.
pub struct Flush<D> {
    pub(crate) disk: Arc<D>,
    pub(crate) key: FrameKey,
    pub(crate) offset: u64,
    pub(crate) bytes: Vec<u8>,
    pub(crate) must_sync: bool,
    /// The note to write once the records are synced, if they include a binding vote.
    pub(crate) last_vote: Option<LastVote>,
    /// The copies to write beside the keys once the records are synced.
    pub(crate) copies: Option<CopiesWrite>,
    pub(crate) keep: Option<Arc<KeptCheckpoint>>,
    pub(crate) owes_snapshot: bool,
    pub(crate) old_anchor: Option<Anchor>,
    /// The height of the snapshot that is on the disk.
    pub(crate) snapshot_height: Height,
    pub(crate) pruning: Option<PrunePlan>,
}

/// Proof that a flush reached the disk.
pub struct Flushed<D> {
    pub(crate) end: u64,
    pub(crate) is_synced: bool,
    pub(crate) noted_vote: Option<LastVote>,
    pub(crate) copied: Option<CopiesWritten>,
    pub(crate) keep: Option<Arc<KeptCheckpoint>>,
    pub(crate) saved: Option<SavedSnapshot>,
    pub(crate) pruned: Option<Pruned<D>>,
}

impl<D: Disk> Flush<D> {
    /// Whether this flush also writes a snapshot.
    pub fn has_snapshot(&self) -> bool {
        self.keep.is_some()
    }

    /// Writes the new records, and syncs them if `sync` is set or too much is unsynced. Then writes
    /// the snapshot and makes the pruned copy, if those are due.
    pub fn run(self, sync: bool) -> io::Result<Flushed<D>> {
        self.disk.write_at(self.offset, &self.bytes)?;
        let is_synced = sync || self.must_sync;
        if is_synced {
            self.disk.sync()?;
        }
        let noted_vote = self.last_vote.filter(|_| is_synced);
        if let Some(vote) = noted_vote {
            self.disk.replace(SideFile::LastVote, &[&encode_last_vote(vote)], true)?;
        }
        let copies = self.copies.filter(|_| is_synced);
        let copied = copies.map(|copies| copies.run(&*self.disk, &self.key)).transpose()?;
        let end = self.offset + self.bytes.len() as u64;
        let written = self.keep.as_deref().map(|keep| {
            snapshot::write(
                &*self.disk,
                &keep.state.snapshot(keep.excerpt.clone()),
                self.old_anchor,
            )
        });
        // Unless the log depends on the snapshot, a failure to write it is ignored. Such a snapshot
        // only saves time and space, and the next checkpoint brings another.
        let saved =
            if self.owes_snapshot { written.transpose()? } else { written.and_then(Result::ok) };
        let snapshot_height =
            saved.as_ref().map_or(self.snapshot_height, |saved| saved.manifest.height());
        let pruning = self.pruning.filter(|pruning| pruning.state.height() <= snapshot_height);
        let pruned = pruning.and_then(|pruning| pruning.run(&*self.disk, &self.key, end).ok());
        Ok(Flushed { end, is_synced, noted_vote, copied, keep: self.keep, saved, pruned })
    }
}
