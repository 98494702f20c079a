//! The two files that hold a host's latest checkpoint.
//!
//! The snapshot is in the data folder, which is not trusted. The anchors are kept with the keys,
//! and name the committees whose checkpoints the host will believe. There are two anchors: that of
//! the newest snapshot, and that of the previous snapshot in case the newest is never completely
//! written.
//!
//! `crates/protocol/README.md` has the formats of both files.

use std::io;

use bytes::Bytes;
use cordon_ledger::{Anchor, Digest, Manifest, STATE_CHUNK_BYTES, Snapshot, decode, encode};

use crate::disk::{Disk, SideFile};
use crate::notes::encode_anchors;

/// The snapshot that is on the disk.
#[derive(Clone)]
pub(crate) struct SavedSnapshot {
    pub manifest: Manifest,
    /// The position in the file at which the state begins.
    offset: u64,
}

impl SavedSnapshot {
    /// Reads one chunk of the state. Returns `None` if the chunk no longer matches its hash,
    /// because a peer would take a false chunk for a lie.
    pub fn chunk(&self, disk: &impl Disk, number: u32) -> Option<Bytes> {
        let hash = self.manifest.chunks.get(number as usize)?;
        let offset = self.offset + u64::from(number) * STATE_CHUNK_BYTES as u64;
        let bytes = disk.load(SideFile::Snapshot, offset, STATE_CHUNK_BYTES).ok()?;
        (Digest::of_bytes(&bytes) == *hash).then(|| bytes.into())
    }
}

/// Reads the snapshot without checking it. A missing or unreadable snapshot is not an error,
/// because peers have other copies.
pub(crate) fn read(disk: &impl Disk) -> Option<(SavedSnapshot, Snapshot)> {
    let file = Bytes::from(disk.load(SideFile::Snapshot, 0, usize::MAX).ok()?);
    let offset = 4 + u32::from_le_bytes(*file.first_chunk()?) as usize;
    let manifest: Manifest = decode(file.get(4..offset)?)?;
    let saved = SavedSnapshot { manifest: manifest.clone(), offset: offset as u64 };
    Some((saved, Snapshot { manifest, state: file.slice(offset..) }))
}

/// Writes the snapshot `new` in place of the one whose anchor is `old`. The snapshot is synced only
/// once blocks may be pruned. Until then, a host that loses it can rebuild its state from its blocks.
/// The anchors are always synced, because a host without one trusts the first committee again.
pub(crate) fn write(
    disk: &impl Disk,
    new: &Snapshot,
    old: Option<Anchor>,
) -> io::Result<SavedSnapshot> {
    let anchor = new.manifest.anchor().ok_or(io::ErrorKind::InvalidData)?;
    let sync = anchor.pruned_through.0 > 0;
    let anchors: Vec<Anchor> = [anchor].into_iter().chain(old).collect();
    disk.replace(SideFile::Anchors, &[&encode_anchors(&anchors)], true)?;
    let manifest = encode(&new.manifest);
    let size = (manifest.len() as u32).to_le_bytes();
    disk.replace(SideFile::Snapshot, &[&size, &manifest, &new.state], sync)?;
    Ok(SavedSnapshot { manifest: new.manifest.clone(), offset: 4 + manifest.len() as u64 })
}
