//! Bounds the size of the store, by copying the records that are still needed to a new file that
//! then replaces the old one.

use std::collections::BTreeSet;
use std::io;

use cordon_host::{Prune, Record};
use cordon_ledger::{Chain, Digest, Height, encode};

use crate::disk::Disk;
use crate::frame::FrameKey;
use crate::index::{self, FileSpan, Index};
use crate::limits::{PRUNE_ONE_IN, PRUNE_WRITE_BYTES};

/// The records that a checkpoint allows a host to drop.
pub(crate) struct PrunePlan {
    pub state: Chain,
    /// The blocks up to this height are dropped, except for those in `in_force`.
    pub through: Height,
    /// The blocks that hold a signature in force, and the blocks that cover those. They are kept
    /// because a new host needs their certificates.
    in_force: BTreeSet<Height>,
    /// The detections to keep, whatever the state says of their signatures.
    unsettled: BTreeSet<Digest>,
}

/// A pruned copy of the store, with its own index.
pub(crate) struct Pruned<D> {
    pub disk: D,
    pub index: Index,
    pub size: u64,
}

impl PrunePlan {
    /// Plans the pruning, or returns `None` if it would free too few of the store's `size` bytes.
    pub fn plan(Prune { state, through }: Prune, index: &Index, size: u64) -> Option<Self> {
        let old = || index.blocks.range(..=through);
        let is_worth = |bytes: u64| bytes > size / PRUNE_ONE_IN;
        if !is_worth(old().map(|(_, slot)| u64::from(slot.span.bytes)).sum()) {
            return None;
        }
        let mut in_force = BTreeSet::new();
        for height in state.blocks_in_force() {
            if !in_force.contains(&height) {
                let top = index.certificate_for(height).unwrap_or(height);
                in_force.extend((height.0..=top.0).map(Height));
            }
        }
        let dropped = old().filter(|(height, _)| !in_force.contains(height));
        is_worth(dropped.map(|(_, slot)| u64::from(slot.span.bytes)).sum()).then_some(Self {
            state,
            through,
            in_force,
            unsettled: index.unsettled.clone(),
        })
    }

    /// `log_height` is that of the highest block before the record. The checkpoint's state cannot
    /// judge a later record: a signature that it has as ordered may have been revoked and allowed since.
    fn keeps(&self, body: &[u8], log_height: Height) -> io::Result<bool> {
        Ok(match Record::block_heading(body) {
            Some((height, ..)) => height > self.through || self.in_force.contains(&height),
            None if log_height > self.state.height() => true,
            None => !index::decode(body)?.is_obsolete(&self.state, self.through, &self.unsettled),
        })
    }

    /// Copies the records to keep from the first `size` bytes of `from`, and syncs the copy.
    pub fn run<D: Disk>(&self, from: &D, key: &FrameKey, size: u64) -> io::Result<Pruned<D>> {
        let mut copy = Pruned { disk: from.blank()?, index: Index::default(), size: 0 };
        match self.copy(from, key, size, &mut copy) {
            Ok(()) => Ok(copy),
            Err(error) => {
                from.discard(copy.disk);
                Err(error)
            }
        }
    }

    fn copy<D: Disk>(
        &self,
        from: &D,
        key: &FrameKey,
        size: u64,
        copy: &mut Pruned<D>,
    ) -> io::Result<()> {
        let (mut pending, mut log_height) = (Vec::new(), Height(0));
        // An error ends the pruning, because it may pass, and the copy would lack that record for good.
        let read_at = |offset, into: &mut [u8]| from.read_at(offset, into);
        index::scan(read_at, key, size, |body, _, damaged| {
            if let Some((height, ..)) = Record::block_heading(body) {
                log_height = log_height.max(height);
            }
            // The copy has no damage, so a record must say that something was lost.
            if damaged {
                key.write(&encode(&Record::Lost(true)), &mut pending);
            }
            if self.keeps(body, log_height)? {
                let offset = copy.size + pending.len() as u64;
                let bytes = key.write(body, &mut pending) as u32;
                copy.index.add(body, FileSpan { offset, bytes })?;
            }
            if pending.len() >= PRUNE_WRITE_BYTES {
                copy.write(&mut pending)?;
            }
            Ok(())
        })?;
        copy.write(&mut pending)?;
        copy.disk.sync()
    }
}

impl<D: Disk> Pruned<D> {
    fn write(&mut self, pending: &mut Vec<u8>) -> io::Result<()> {
        self.disk.write_at(self.size, pending)?;
        self.size += pending.len() as u64;
        pending.clear();
        Ok(())
    }
}
