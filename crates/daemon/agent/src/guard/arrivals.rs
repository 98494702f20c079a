//! The builds that streams are writing to this host's disk.
//!
//! Such a file has no name until it is whole and synced, so a killed agent leaves nothing behind.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use cordon_ledger::{Digest, Module};
use cordon_replay::{PIECE_LIST_BYTES_MAX, Piece, pieces};
use cordon_stream::{BuildFile, LocalPiece};
use rustix::fs::{AtFlags, CWD, FallocateFlags, Mode, OFlags};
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

impl Arrival {
    /// Syncs the file, and gives it this name.
    pub fn link(&self, path: &Path) -> io::Result<()> {
        self.file.file.sync_all()?;
        let own = format!("/proc/self/fd/{}", self.file.file.as_raw_fd());
        _ = fs::remove_file(path);
        Ok(rustix::fs::linkat(CWD, own, CWD, path, AtFlags::SYMLINK_FOLLOW)?)
    }
}

/// Looks for the `wanted` pieces of a build among the files of `others`. It keeps one descriptor for each that has some.
pub(crate) fn find_pieces(
    wanted: Vec<Piece>,
    others: impl Iterator<Item = File>,
) -> Vec<LocalPiece> {
    let mut wanted = wanted;
    let mut found = Vec::new();
    for file in others.map(Arc::new) {
        if wanted.is_empty() {
            break;
        }
        let theirs =
            BTreeMap::from_iter(pieces_of(&file).into_iter().map(|it| (it.hash, it.range)));
        wanted.retain(|Piece { range, hash }| {
            let local = theirs.get(hash).map(|it| LocalPiece {
                range: range.clone(),
                file: file.clone(),
                offset: it.start.into(),
            });
            local.map(|it| found.push(it)).is_none()
        });
    }
    found
}

fn pieces_of(file: &File) -> Vec<Piece> {
    let bytes = file.metadata().map_or(0, |it| it.len());
    let start = bytes.saturating_sub(PIECE_LIST_BYTES_MAX as u64);
    let mut tail = vec![0; (bytes - start) as usize];
    file.read_exact_at(&mut tail, start).map_or(Vec::new(), |()| pieces(&tail, bytes as u32))
}
