//! Notes which file was found to have a digest, so that a restart need not hash every build again.
//!
//! A note cannot show a disk's own damage. That changes nothing that a host runs: the head comes from the cache, and
//! the rest is hashed as it is unpacked.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The digest that a file claims by its name, as a module's does.
pub fn named_digest(original: &Path) -> Option<blake3::Hash> {
    original.file_stem()?.to_str()?.parse().ok()
}

/// Every write to the file changes this.
pub fn version(original: &Path) -> Option<String> {
    let it = original.metadata().ok()?;
    Some(format!("{} {} {} {}\n", it.ino(), it.len(), it.ctime(), it.ctime_nsec()))
}

pub fn note(copy: &Path) -> PathBuf {
    copy.with_extension("source")
}

/// The file's digest, if this `version` of it has been hashed.
pub fn known_digest(original: &Path, folder: &Path, version: &str) -> Option<blake3::Hash> {
    let digest = named_digest(original)?;
    (fs::read_to_string(note(&folder.join(digest.to_string()))).ok()? == version).then_some(digest)
}
