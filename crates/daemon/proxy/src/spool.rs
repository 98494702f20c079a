//! Holds a request until it has been checked: in memory if it is small, and otherwise in an unnamed
//! temporary file. The proxy's memory therefore does not depend on how much clients send.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};

use crate::connections::ConnectionSlot;
use crate::limits;
use crate::refusal::Refusal;

pub struct Spool<'a> {
    slot: &'a ConnectionSlot,
    bytes_max: u64,
    /// Whether another connection may be evicted to make room on the disk for this spool.
    may_evict: bool,
    file: Option<Arc<File>>,
    file_bytes: u64,
    /// The bytes that follow those in the file.
    tail: Vec<u8>,
}

/// What a spool held at one moment, as an iterator over pieces and as the body of an API call.
#[derive(Default)]
pub struct Contents {
    file: Option<Arc<File>>,
    unread: std::ops::Range<u64>,
    tail: Bytes,
}

impl<'a> Spool<'a> {
    pub(crate) fn new(slot: &'a ConnectionSlot, bytes_max: u64) -> Self {
        Self { slot, bytes_max, may_evict: true, file: None, file_bytes: 0, tail: Vec::new() }
    }

    /// A spool for bytes that will probably not be needed. It never evicts a connection to get disk
    /// space.
    pub(crate) fn dispensable(slot: &'a ConnectionSlot, bytes_max: u64) -> Self {
        let mut spool = Self::new(slot, bytes_max);
        spool.may_evict = false;
        spool
    }

    pub(crate) fn len(&self) -> u64 {
        self.file_bytes + self.tail.len() as u64
    }

    /// How many more bytes the spool accepts.
    pub(crate) fn room(&self) -> u64 {
        self.bytes_max - self.len()
    }

    /// After an error the spool must be dropped.
    pub(crate) fn append(&mut self, bytes: &[u8]) -> Result<(), Refusal> {
        if bytes.len() as u64 > self.room() {
            return Err(Refusal::TooLarge);
        }
        if self.tail.len() + bytes.len() > limits::SPOOL_MEMORY_BYTES_MAX {
            self.slot.claim(self.tail.len() as u64, self.may_evict).ok_or(Refusal::NoRoom)?;
            self.file_bytes += self.tail.len() as u64;
            self.write_tail().map_err(|error| {
                tracing::warn!(%error, "cannot write a temporary file; see to the disk of TMPDIR");
                Refusal::NoRoom
            })?;
        }
        self.tail.extend_from_slice(bytes);
        Ok(())
    }

    /// Moves the tail to the file. This blocks the thread, but only for a write to the page cache,
    /// as nginx does.
    fn write_tail(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(Arc::new(tempfile::tempfile()?)),
        };
        file.write_all(&self.tail)?;
        self.tail.clear();
        Ok(())
    }

    pub fn contents(&self) -> Contents {
        let tail = Bytes::copy_from_slice(&self.tail);
        Contents { file: self.file.clone(), unread: 0..self.file_bytes, tail }
    }
}

impl Drop for Spool<'_> {
    fn drop(&mut self) {
        if self.file_bytes > 0 {
            self.slot.release(self.file_bytes);
        }
    }
}

impl Contents {
    pub(crate) fn bytes_left(&self) -> u64 {
        self.unread.end - self.unread.start + self.tail.len() as u64
    }

    /// The disk space that the contents keep in use.
    pub(crate) fn file_bytes(&self) -> u64 {
        self.unread.end
    }

    /// Reads all of the contents into memory.
    pub fn joined(self) -> io::Result<Bytes> {
        if self.unread.is_empty() {
            return Ok(self.tail);
        }
        Ok(self.collect::<io::Result<Vec<_>>>()?.concat().into())
    }
}

impl From<Bytes> for Contents {
    fn from(tail: Bytes) -> Self {
        Self { tail, ..Self::default() }
    }
}

impl Iterator for Contents {
    type Item = io::Result<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        let Some(file) = self.file.as_ref().filter(|_| !self.unread.is_empty()) else {
            return Some(std::mem::take(&mut self.tail)).filter(|tail| !tail.is_empty()).map(Ok);
        };
        let offset = self.unread.start;
        self.unread.start = self.unread.end.min(offset + limits::SPOOL_READ_BYTES);
        let mut piece = vec![0; (self.unread.start - offset) as usize];
        Some(file.read_exact_at(&mut piece, offset).map(|()| piece.into()))
    }
}

impl Body for Contents {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        _: &mut Context,
    ) -> Poll<Option<io::Result<Frame<Self::Data>>>> {
        Poll::Ready(self.get_mut().next().map(|piece| piece.map(Frame::data)))
    }

    fn is_end_stream(&self) -> bool {
        self.bytes_left() == 0
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.bytes_left())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Connections;

    #[test]
    fn a_large_request_comes_back_whole_and_gives_its_disk_space_up() {
        let slot = Connections::new(1, 200_000).admit([10, 0, 0, 1].into()).unwrap();
        let sent: Vec<u8> = (0..200_000_u32).map(|n| (n % 251) as u8).collect();
        for _ in 0..2 {
            let mut spool = Spool::new(&slot, 200_000);
            sent.chunks(7001).for_each(|piece| spool.append(piece).unwrap());
            assert!(spool.tail.len() <= limits::SPOOL_MEMORY_BYTES_MAX);
            assert_eq!(spool.contents().joined().unwrap(), sent);
            assert_eq!(spool.append(b"x"), Err(Refusal::TooLarge));
        }
    }
}
