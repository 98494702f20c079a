//! A build's file, which can be passed on while it is still arriving.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use bytes::Bytes;
use cordon_ledger::MODULE_CHUNK_BYTES;

use crate::limits::TAIL_CHUNKS;

pub(crate) const CHUNK: u32 = MODULE_CHUNK_BYTES as u32;

/// What a holder sends from.
pub trait Source {
    fn bytes(&self) -> u32;
    /// Returns `None` if some of the range, which is within the file, has yet to arrive.
    fn read(&self, range: Range<u32>) -> io::Result<Option<Bytes>>;
}

impl Source for Bytes {
    fn bytes(&self) -> u32 {
        self.len() as u32
    }

    fn read(&self, range: Range<u32>) -> io::Result<Option<Bytes>> {
        Ok(Some(self.slice(range.start as usize..range.end as usize)))
    }
}

/// Only checked chunks are written, so two streams may fill one file at once.
pub struct BuildFile {
    pub file: File,
    bytes: u32,
    /// How many bytes it has from its start on.
    extent: AtomicU32,
    has_tail: AtomicBool,
}

impl BuildFile {
    pub fn whole(file: File) -> io::Result<Self> {
        let bytes = file.metadata()?.len().try_into().map_err(io::Error::other)?;
        Ok(Self { file, bytes, extent: bytes.into(), has_tail: true.into() })
    }

    pub fn empty(file: File, bytes: u32) -> Self {
        Self { file, bytes, extent: 0.into(), has_tail: false.into() }
    }

    /// How many chunks it has before the first that is missing.
    pub fn chunks(&self) -> u32 {
        self.missing_from().div_ceil(CHUNK)
    }

    pub fn is_whole(&self) -> bool {
        self.missing_from() == self.bytes
    }

    pub(crate) fn missing_from(&self) -> u32 {
        let extent = self.extent.load(SeqCst);
        if self.has_tail() && extent >= self.tail().start { self.bytes } else { extent }
    }

    pub(crate) fn tail(&self) -> Range<u32> {
        self.bytes.div_ceil(CHUNK).saturating_sub(TAIL_CHUNKS) * CHUNK..self.bytes
    }

    pub fn has_tail(&self) -> bool {
        self.has_tail.load(SeqCst)
    }

    /// `checked` must be the tail, or begin no later than the first missing byte.
    pub(crate) fn write(&self, at: u32, checked: &[u8]) -> io::Result<()> {
        self.file.write_all_at(checked, at.into())?;
        let range = at..at + checked.len() as u32;
        if range == self.tail() {
            self.has_tail.store(true, SeqCst);
        } else {
            self.extent.fetch_max(range.end, SeqCst);
        }
        Ok(())
    }
}

impl Source for BuildFile {
    fn bytes(&self) -> u32 {
        self.bytes
    }

    fn read(&self, range: Range<u32>) -> io::Result<Option<Bytes>> {
        let is_in_tail = self.has_tail() && range.start >= self.tail().start;
        if range.end > self.missing_from() && !is_in_tail {
            return Ok(None);
        }
        let mut bytes = vec![0; range.len()];
        self.file.read_exact_at(&mut bytes, range.start.into()).map(|()| Some(bytes.into()))
    }
}
