//! Creates private files, and replaces a file's contents atomically.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The extension of a file that is being written, and will then be renamed over the original.
pub(super) const NEXT: &str = "next";

/// Opens `path` for reading and writing, and creates it for its owner alone if it does not exist.
pub(crate) fn create(path: &Path, truncate: bool) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).truncate(truncate).mode(0o600);
    // Whoever can write in the data folder could otherwise have the agent overwrite its own keys.
    options.custom_flags(libc::O_NOFOLLOW).open(path)
}

/// Replaces the file at `path` with `parts`, by writing a new file and renaming it. With `sync`, a
/// power cut leaves either the old contents or all of the new.
///
/// The new file has a fixed name, so that crashes leave at most one behind. Only one writer may
/// therefore call this for a path at a time.
pub(crate) fn replace(path: &Path, parts: &[&[u8]], sync: bool) -> io::Result<()> {
    let next = path.with_extension(NEXT);
    let written = create(&next, true).and_then(|mut file| {
        parts.iter().try_for_each(|part| file.write_all(part))?;
        if sync { file.sync_data() } else { Ok(()) }
    });
    // On a full disk, the partial file would take up space that the store needs.
    written.inspect_err(|_| drop(fs::remove_file(&next)))?;
    fs::rename(next, path)?;
    match path.parent().filter(|_| sync) {
        Some(folder) => File::open(folder)?.sync_all(),
        None => Ok(()),
    }
}

/// Adds `bytes` to the end of the file at `path`, durably. It fails if there is no such file.
pub(super) fn extend(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = OpenOptions::new().append(true).custom_flags(libc::O_NOFOLLOW).open(path)?;
    file.write_all(bytes)?;
    file.sync_data()
}

/// A small file that is written often. It is overwritten in place, which takes one sync and not two.
pub(super) struct Note {
    pub path: PathBuf,
    /// Whether this process has synced the folder since it first wrote the file.
    name_is_durable: AtomicBool,
}

impl Note {
    pub fn at(path: PathBuf) -> Self {
        Self { path, name_is_durable: false.into() }
    }

    /// Writes `bytes` over the start of the file, durably. They must fit one sector, so that a
    /// power cut leaves the old contents or the new.
    pub fn write(&self, bytes: &[u8]) -> io::Result<()> {
        self.sync(&self.write_unsynced(bytes)?)
    }

    pub fn write_unsynced(&self, bytes: &[u8]) -> io::Result<File> {
        let file = create(&self.path, false)?;
        file.write_all_at(bytes, 0).map(|()| file)
    }

    pub fn sync(&self, file: &File) -> io::Result<()> {
        file.sync_data()?;
        if let Some(folder) = self.path.parent().filter(|_| !self.name_is_durable.load(Relaxed)) {
            File::open(folder)?.sync_all()?;
            self.name_is_durable.store(true, Relaxed);
        }
        Ok(())
    }
}

/// Replaces the file at `path` with `bytes`, and gives it the permissions `mode` whatever the umask.
/// With `sync`, the new file survives a power cut. The new file is written under a random name, so
/// several commands may do this at once.
pub fn replace_file(path: &Path, bytes: &[u8], mode: u32, sync: bool) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().unwrap_or(&path);
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(bytes)?;
    file.as_file().set_permissions(fs::Permissions::from_mode(mode))?;
    if sync {
        file.as_file().sync_all()?;
    }
    file.persist(&path)?;
    if sync { File::open(folder)?.sync_all() } else { Ok(()) }
}
