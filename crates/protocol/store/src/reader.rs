//! [`Reader`]: reads a store's records back.

use std::io;
use std::sync::Mutex;

use cordon_host::{LoggedBlock, Record};
use cordon_ledger::{Candidate, Epoch, Height, LogIndex, Signature};

use crate::disk::Disk;
use crate::frame::DiskFrame;
use crate::index::{self, FileSpan, Index};
use crate::store::Store;

/// Reads from a store. If that is shared, its lock is never held while the disk is read, so a disk that hangs
/// keeps no other thread from appending.
pub enum Reader<'a, D> {
    Borrowed(&'a Store<D>),
    Shared(&'a Mutex<Store<D>>),
}

impl<D> Store<D> {
    pub fn reader(&self) -> Reader<'_, D> {
        Reader::Borrowed(self)
    }
}

impl<D: Disk> Reader<'_, D> {
    /// `look` must not use the disk.
    pub(crate) fn with<T>(&self, look: impl FnOnce(&Store<D>) -> T) -> T {
        match self {
            Self::Borrowed(store) => look(store),
            Self::Shared(store) => look(&store.lock().expect("a panic aborts")),
        }
    }

    /// Reads the record that `find` locates. It fails if the record has been damaged since it was written, which is
    /// tolerable because peers have other copies.
    pub(crate) fn read(&self, find: impl Fn(&Index) -> Option<FileSpan>) -> io::Result<Record> {
        loop {
            let mut frame = Vec::new();
            let located = self.with(|store| {
                let FileSpan { offset, bytes } = find(&store.index)?;
                frame = match offset.checked_sub(store.written) {
                    Some(at) => store.unflushed[at as usize..][..bytes as usize].to_vec(),
                    None => vec![0; bytes as usize],
                };
                let on_disk = (offset < store.written).then(|| (store.disk.clone(), offset));
                Some((on_disk, store.key.clone(), store.prunings))
            });
            let (on_disk, key, prunings) = located.ok_or(io::ErrorKind::NotFound)?;
            if let Some((disk, offset)) = on_disk {
                let outcome = disk.read_at(offset, &mut frame);
                if self.with(|store| store.prunings) != prunings {
                    continue;
                }
                outcome?;
            }
            return match key.read(&frame) {
                DiskFrame::Intact(body, _) => index::decode(body),
                _ => Err(io::ErrorKind::InvalidData.into()),
            };
        }
    }

    pub fn block(&self, height: Height) -> Option<LoggedBlock> {
        let record = self.read(|index| Some(index.blocks.get(&height)?.span)).ok()?;
        if let Record::Block(logged) = record { Some(logged) } else { None }
    }

    /// The block that holds this entry.
    pub fn block_of(&self, index: LogIndex) -> Option<LoggedBlock> {
        let logged =
            self.block(self.with(|it| it.index.last_where(|slot| slot.previous < index))?)?;
        let entries = logged.block.batch.entries().len() as u64;
        (index.0 <= logged.previous.0.0 + entries).then_some(logged)
    }

    /// The index of the first entry of the unbroken series of stored blocks that ends at `height`.
    pub fn first_entry(&self, height: Height) -> Option<LogIndex> {
        self.with(|Store { index, .. }| {
            Some(index.blocks.get(&index.last_missing(height).next())?.previous.next())
        })
    }

    /// The candidate with which the block at `height` ordered `signature`, or else the one for which this host
    /// vouched. A voucher stands in its own epoch and the next.
    pub fn evidence(&self, height: Height, signature: Signature) -> Option<Candidate> {
        let find = |index: &Index| index.candidates.get(height, signature).copied();
        if self.with(|it| find(&it.index)).is_none() {
            let epoch = self.with(|it| Some(it.index.blocks.get(&height)?.epoch))?;
            let epochs = [epoch, Epoch(epoch.0.saturating_sub(1))];
            return epochs.into_iter().find_map(|epoch| self.staged(epoch, signature));
        }
        Some(self.read(find).ok()?.candidate()?.1.clone())
    }

    /// The candidate for which this host sealed its part of a voucher in `epoch`.
    pub fn staged(&self, epoch: Epoch, signature: Signature) -> Option<Candidate> {
        let record = self.read(|index| index.staged.get(&(epoch, signature)).copied()).ok()?;
        if let Record::Staged(_, candidate) = record { Some(candidate) } else { None }
    }
}
