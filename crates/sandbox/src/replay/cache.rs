//! The code cache holds files that are made once on each machine and then mapped by every host on
//! it: a copy of a module, its native code, and its memory after start-up.
//!
//! Whoever can write to the cache can run code as the host, so it must be as private as the host's
//! keys. The hash at the end of each file only detects damage.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use memmap2::Mmap;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::Error;

pub const HASH_BYTES: usize = blake3::OUT_LEN;

/// A file's contents as they were when they were hashed.
///
/// A file outside the cache must not be mapped. Whoever changed it in place would change what the
/// host had already checked, and truncating it, as `cp` does, would kill the host with SIGBUS.
pub struct TrustedCopy {
    /// The contents, followed by their hash.
    map: Mmap,
    path: PathBuf,
    digest: blake3::Hash,
}

impl TrustedCopy {
    /// Copies a file into the cache in `folder`, unless that has its contents already.
    pub fn of(original: &Path, folder: &Path) -> Result<TrustedCopy, Error> {
        let hash = || Ok(blake3::Hasher::new().update_reader(File::open(original)?)?.finalize());
        let digest = hash().map_err(Error::file(original))?;
        let path = folder.join(format!("{digest}.copy"));
        let changed = || Error::file(original)(io::Error::other("it changed while it was read"));
        let file = open(&path, || {
            let bytes = fs::read(original).map_err(Error::file(original))?;
            if blake3::hash(&bytes) == digest { Ok(bytes) } else { Err(changed()) }
        })?;
        let map = map(&file).map_err(Error::file(&path))?;
        match map.ends_with(digest.as_bytes()) {
            true => Ok(TrustedCopy { map, path, digest }),
            false => Err(changed()),
        }
    }

    pub(crate) fn digest(&self) -> blake3::Hash {
        self.digest
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }
}

impl AsRef<[u8]> for TrustedCopy {
    fn as_ref(&self) -> &[u8] {
        &self.map[..self.map.len() - HASH_BYTES]
    }
}

/// Opens a file of the cache, and calls `make` for its contents if it is missing or damaged. If the
/// disk is full or read-only, the file is kept in memory, and is made again at the next start.
pub fn open(path: &Path, make: impl FnOnce() -> Result<Vec<u8>, Error>) -> Result<File, Error> {
    if let Some(file) = open_intact(path) {
        return Ok(file);
    }
    let lock = lock(path);
    if let Some(file) = open_intact(path) {
        return Ok(file);
    }
    let mut bytes = make()?;
    bytes.extend(blake3::hash(&bytes).as_bytes());
    let saved = lock.and_then(|_held| save(path, &bytes));
    saved.or_else(|_| keep_in_memory(&bytes)).map_err(Error::file(path))
}

fn open_intact(path: &Path) -> Option<File> {
    let file = File::open(path).ok()?;
    let bytes = map(&file).ok()?;
    let (contents, hash) = bytes.split_last_chunk::<HASH_BYTES>()?;
    (blake3::hash(contents) == *hash).then_some(file)
}

/// Locks a file of the cache, which waits for any other host that is making the same file.
fn lock(path: &Path) -> io::Result<File> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let lock = File::create(path.with_extension("lock"))?;
    lock.lock()?;
    Ok(lock)
}

/// Saves a file by renaming a new one over it, because other hosts may have the old one mapped.
fn save(path: &Path, bytes: &[u8]) -> io::Result<File> {
    let draft = path.with_extension("new");
    let saved = fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, path));
    saved.inspect_err(|_| _ = fs::remove_file(&draft))?;
    File::open(path)
}

fn keep_in_memory(bytes: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create("cordon", MemfdFlags::CLOEXEC)?);
    file.write_all(bytes)?;
    Ok(file)
}

/// Maps a file of the cache, so that all the hosts on a machine share one copy.
#[expect(unsafe_code)]
pub fn map(file: &File) -> io::Result<Mmap> {
    // SAFETY: such files are replaced by renaming, and never changed in place.
    unsafe { Mmap::map(file) }
}
