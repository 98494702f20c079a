//! The two long sections of a roster, its names and its records, which may be left in a file.

use std::borrow::Cow;
use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

/// A roster's file, for a host that cannot spare the memory for it.
pub trait RosterFile: Debug + Send + Sync {
    /// The bytes as they were when the roster was checked, or `None` if the disk cannot give them now.
    fn read(&self, range: Range<usize>) -> Option<Vec<u8>>;

    /// Returns when it is worth trying a failed read again.
    fn pause(&self);
}

#[derive(Clone, Debug)]
pub(super) enum Section {
    InMemory(Bytes),
    InFile(Arc<dyn RosterFile>, Range<usize>),
}

impl Section {
    pub fn len(&self) -> usize {
        match self {
            Self::InMemory(bytes) => bytes.len(),
            Self::InFile(_, place) => place.len(),
        }
    }

    pub fn read(&self, Range { start, end }: Range<usize>) -> Option<Cow<'_, [u8]>> {
        match self {
            Self::InMemory(bytes) => Some(bytes[start..end].into()),
            Self::InFile(file, at) => file.read(at.start + start..at.start + end).map(Cow::Owned),
        }
    }

    pub fn whole(&self) -> Cow<'_, [u8]> {
        self.patiently(|| self.read(0..self.len()))
    }

    /// Repeats `read` until the disk lets it succeed. Whatever decides the log's state must read in this way.
    pub fn patiently<T>(&self, read: impl Fn() -> Option<T>) -> T {
        loop {
            match (read(), self) {
                (Some(value), _) => return value,
                (None, Self::InFile(file, _)) => file.pause(),
                (None, Self::InMemory(_)) => unreachable!("only a file fails"),
            }
        }
    }
}
