//! The builds that streams are writing to this host's disk.
//!
//! Such a file has no name until it is whole and synced, so a killed agent leaves nothing behind.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use cordon_ledger::{Digest, Module};
use cordon_replay::{Piece, StoredFile};
use cordon_stream::{BuildFile, LocalPiece, Source};
use rustix::fs::{FallocateFlags, Mode, OFlags};
use rustix::io::Errno;

use crate::limits::ARRIVAL_KEPT;
use crate::locks::lock_mutex;

pub(crate) struct Arrival {
    pub file: BuildFile,
    /// Whether a stream has failed that copied pieces from other builds, of which one may be damaged.
    pub doubts_pieces: AtomicBool,
}

/// Each comes with the time at which a stream was last known to have it.
#[derive(Default)]
pub(crate) struct Arrivals(Mutex<BTreeMap<Digest, (Arc<Arrival>, Instant)>>);

impl Arrivals {
    /// The module's file in `folder`, which an earlier stream may have begun. It fails if the disk has no room.
    pub fn open(&self, folder: &Path, module: &Module) -> io::Result<Arc<Arrival>> {
        if let Some(begun) = self.get(module.digest) {
            return Ok(begun);
        }
        fs::create_dir_all(folder)?;
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(folder, flags, Mode::RUSR | Mode::WUSR)?);
        match rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, module.bytes.into()) {
            Ok(()) | Err(Errno::OPNOTSUPP) => {}
            Err(error) => return Err(error.into()),
        }
        let new =
            Arrival { file: BuildFile::empty(file, module.bytes), doubts_pieces: false.into() };
        let mut all = lock_mutex(&self.0);
        Ok(all.entry(module.digest).or_insert((new.into(), Instant::now())).0.clone())
    }

    pub fn get(&self, digest: Digest) -> Option<Arc<Arrival>> {
        Some(lock_mutex(&self.0).get(&digest)?.0.clone())
    }

    pub fn remove(&self, digest: Digest) -> Option<Arc<Arrival>> {
        Some(lock_mutex(&self.0).remove(&digest)?.0)
    }

    /// Gives up the files that no stream has had for a while. Their disk space is freed when the result is dropped.
    pub fn sweep(&self) -> Vec<Arc<Arrival>> {
        let is_abandoned = |_: &Digest, (arrival, used): &mut (Arc<Arrival>, Instant)| {
            if Arc::strong_count(arrival) > 1 {
                *used = Instant::now();
            }
            used.elapsed() > ARRIVAL_KEPT
        };
        lock_mutex(&self.0).extract_if(.., is_abandoned).map(|it| it.1.0).collect()
    }
}

/// A module on the disk, to send from.
pub(crate) struct Whole(pub StoredFile, pub u32);

impl Source for Whole {
    fn bytes(&self) -> u32 {
        self.1
    }

    fn read(&self, range: Range<u32>) -> io::Result<Option<Bytes>> {
        let mut bytes = vec![0; range.len()];
        self.0.read_exact_at(&mut bytes, range.start.into()).map(|()| Some(bytes.into()))
    }
}

impl Source for Arrival {
    fn bytes(&self) -> u32 {
        self.file.bytes()
    }

    fn read(&self, range: Range<u32>) -> io::Result<Option<Bytes>> {
        self.file.read(range)
    }
}

/// Looks for the `wanted` pieces of a build among the files of `others`.
pub(crate) fn find_pieces(
    mut wanted: Vec<Piece>,
    mut others: impl Iterator<Item = StoredFile>,
) -> Vec<LocalPiece> {
    let mut found = Vec::new();
    while !wanted.is_empty()
        && let Some(other) = others.next()
    {
        let theirs = BTreeMap::from_iter(other.pieces().into_iter().map(|it| (it.hash, it.range)));
        wanted.retain(|Piece { range, hash }| {
            let local = theirs.get(hash).and_then(|it| other.locate(it.start.into()).ok());
            local
                .map(|(file, offset, _)| {
                    found.push(LocalPiece { range: range.clone(), file, offset })
                })
                .is_none()
        });
    }
    found
}
