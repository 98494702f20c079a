//! Reads and writes the operator's files. A binary file holds a line that names its format, a
//! checksum, and then the value.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cordon_agent::replace_file;
use cordon_ledger::{Digest, decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A value that is saved as a binary file.
pub(crate) trait Format: Serialize + DeserializeOwned {
    const FORMAT: cordon_ledger::Format;

    /// Whether the file must survive a power cut.
    const IS_DURABLE: bool = true;

    fn save(&self, path: &Path) -> Result<()> {
        let body = encode(self);
        let bytes = [&Self::FORMAT.heading()[..], &Digest::of_bytes(&body).0, &body].concat();
        write(path, &bytes, 0o600, Self::IS_DURABLE)
    }

    fn load(path: &Path) -> Result<Self> {
        let file = read(path)?;
        let rest =
            Self::FORMAT.body(&file).with_context(|| format!("cannot use {}", path.display()))?;
        let value = || {
            let (checksum, body) = rest?.split_first_chunk()?;
            (Digest::of_bytes(body).0 == *checksum).then(|| decode(body))?
        };
        value().with_context(|| {
            format!("{} is damaged or is no `{}` file; get it again", path.display(), Self::FORMAT)
        })
    }
}

pub(crate) fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}; check the path", path.display()))
}

/// Replaces a file atomically. Only its owner can read the new file.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    write(path, bytes, 0o600, false)
}

/// Like [`replace`], but the new file also survives a power cut.
pub(crate) fn replace_durably(path: &Path, bytes: &[u8]) -> Result<()> {
    write(path, bytes, 0o600, true)
}

/// Makes the folder of `path` if need be, and then calls [`replace_file`] for the file that it names or links to.
pub(crate) fn write(path: &Path, bytes: &[u8], mode: u32, sync: bool) -> Result<()> {
    ensure_replaceable(path)?;
    let folder = path.parent().map_or(Ok(()), std::fs::create_dir_all);
    let written = folder.and_then(|()| replace_file(&behind_links(path), bytes, mode, sync));
    written.with_context(|| format!("cannot write {}; choose a writable folder", path.display()))
}

/// Refuses a pipe, a socket or a device. A new file would take its place, and its reader would get nothing.
pub(crate) fn ensure_replaceable(path: &Path) -> Result<()> {
    ensure!(
        path.metadata().ok().is_none_or(|it| it.is_file() || it.is_dir()),
        "cannot write {}, as it is a pipe, a socket or a device; give the path of a regular file",
        path.display()
    );
    Ok(())
}

/// The last link's target need not exist yet.
fn behind_links(path: &Path) -> PathBuf {
    let next = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    std::iter::successors(Some(path.into()), next).take(LINKS_MAX).last().unwrap_or_default()
}

/// As many as Linux follows.
const LINKS_MAX: usize = 40;

/// Makes the name of a new file or folder survive a power cut.
pub(crate) fn sync_parent(path: &Path) -> Result<()> {
    let path = path.canonicalize()?;
    Ok(std::fs::File::open(path.parent().unwrap_or(&path))?.sync_all()?)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_file_is_saved_where_its_link_points() {
        let folder = tempfile::tempdir().unwrap();
        let [link, backup] = ["link", "backup"].map(|it| folder.path().join(it));
        std::os::unix::fs::symlink("backup", &link).unwrap();
        for contents in [b"one", b"two"] {
            super::replace(&link, contents).unwrap();
            assert_eq!(std::fs::read(&backup).unwrap(), contents);
        }
    }
}
