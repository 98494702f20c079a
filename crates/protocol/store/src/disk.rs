//! The interface between the store and the files that it is kept in.

use std::io;

/// The files beside the store, which can be replaced whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SideFile {
    /// The latest checkpoint's manifest and state.
    Snapshot,
    /// The anchors that the host trusts. This file is kept with the host's keys, so it survives the
    /// loss of the data folder.
    Anchors,
    /// The member's [`cordon_host::LastVote`], which is kept with its keys too. It is written for each
    /// binding vote, and may have padding after it.
    LastVote,
    /// Copies of a member's unordered candidates and newest certificate, which are kept with its keys
    /// too. This is the only side file that is extended.
    Unordered,
}

/// The file operations that a store needs. The first five methods act on the store's own file.
pub trait Disk: Sized {
    fn size(&self) -> io::Result<u64>;
    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Writes out what can be written, and then drops the file's cached pages, so that reads show
    /// only what would survive a power cut. A disk without a cache has nothing to do.
    fn drop_cache(&self) {}

    /// Reads up to `bytes` bytes of a side file, from `offset`.
    fn load(&self, file: SideFile, offset: u64, bytes: usize) -> io::Result<Vec<u8>>;
    /// Replaces a side file with the concatenation of `parts`. If `sync` is set, a power cut leaves
    /// either the old contents or all of the new contents.
    fn replace(&self, file: SideFile, parts: &[&[u8]], sync: bool) -> io::Result<()>;
    /// Adds `bytes` to the end of a side file that exists, and syncs them.
    fn extend(&self, file: SideFile, bytes: &[u8]) -> io::Result<()> {
        self.replace(file, &[&self.load(file, 0, usize::MAX)?, bytes], true)
    }

    /// Creates an empty file that can later take the place of this one.
    fn blank(&self) -> io::Result<Self>;
    /// Puts `copy` in this file's place. The change is durable by the end of the next sync.
    /// Neither this nor [`Disk::discard`] may wait for the disk.
    fn adopt(&self, copy: Self) -> io::Result<()>;
    /// Frees the space of a copy that could not be finished, or is no longer wanted.
    fn discard(&self, copy: Self) {
        drop(copy);
    }
}
