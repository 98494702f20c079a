//! Reads a very large roster from its copy in the code cache, a record at a time.
//!
//! A read error on a mapped file would kill the agent. Here the copy is made again from the original instead. If
//! that fails too, the agent still knows the peers that it has lately dealt with.

use std::collections::HashMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Instant;

use cordon_ledger::RosterFile;
use cordon_sandbox::TrustedCopy;

use crate::limits::{ROSTER_COPY_AGAIN_AFTER, ROSTER_READ_KEPT_BYTES_MAX, ROSTER_READS_KEPT};
use crate::locks::lock_mutex;

#[derive(Debug)]
pub(super) struct CopyOnDisk {
    original: PathBuf,
    code_cache: PathBuf,
    digest: blake3::Hash,
    /// The copy, and when an attempt to replace it last ended.
    file: Mutex<(File, Option<Instant>)>,
    /// The latest reads, and those before them, which are dropped when the first are too many.
    recent: Mutex<[HashMap<Range<usize>, Vec<u8>>; 2]>,
}

fn copy(original: &Path, code_cache: &Path, digest: blake3::Hash) -> Option<File> {
    let copy = TrustedCopy::of(original, code_cache).ok()?;
    (copy.digest() == digest).then(|| copy.into_file())
}

impl CopyOnDisk {
    /// Fails unless `original` still has the contents with this `digest`.
    pub fn new(original: &Path, code_cache: &Path, digest: blake3::Hash) -> Option<Self> {
        Some(Self {
            file: (copy(original, code_cache, digest)?, None).into(),
            original: original.into(),
            code_cache: code_cache.into(),
            digest,
            recent: Mutex::default(),
        })
    }

    fn read_from_disk(&self, range: &Range<usize>) -> Option<Vec<u8>> {
        let (file, copied_at) = &mut *lock_mutex(&self.file);
        let mut bytes = vec![0; range.len()];
        if let Err(error) = file.read_exact_at(&mut bytes, range.start as u64) {
            if copied_at.is_some_and(|at| at.elapsed() < ROSTER_COPY_AGAIN_AFTER) {
                return None;
            }
            let again = copy(&self.original, &self.code_cache, self.digest);
            tracing::warn!(%error, copied_again = again.is_some(), "cannot read the roster's copy");
            *copied_at = Some(Instant::now());
            *file = again?;
            file.read_exact_at(&mut bytes, range.start as u64).ok()?;
        }
        Some(bytes)
    }
}

impl RosterFile for CopyOnDisk {
    fn read(&self, range: Range<usize>) -> Option<Vec<u8>> {
        if range.len() > ROSTER_READ_KEPT_BYTES_MAX {
            return self.read_from_disk(&range);
        }
        let [latest, earlier] = &mut *lock_mutex(&self.recent);
        if let Some(bytes) = latest.get(&range) {
            return Some(bytes.clone());
        }
        let bytes = earlier.remove(&range).or_else(|| self.read_from_disk(&range))?;
        if latest.len() == ROSTER_READS_KEPT {
            *earlier = std::mem::take(latest);
        }
        latest.insert(range, bytes.clone());
        Some(bytes)
    }

    fn pause(&self) {
        std::thread::sleep(ROSTER_COPY_AGAIN_AFTER);
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use cordon_ledger::HostRecord;

    use super::*;
    use crate::files::setup::{load_shared_roster, sign_roster};
    use crate::guard::tests::{OPERATOR, genesis_chain};
    use crate::limits::ROSTER_IN_MEMORY_BYTES_MAX;

    /// A file that has been cut short fails a read, and would have raised SIGBUS if it were mapped.
    #[test]
    fn a_large_copy_outlasts_the_file_on_the_disk() {
        let folder = tempfile::tempdir().unwrap();
        let (original, contents) = (folder.path().join("roster"), Vec::from_iter(0..200));
        let digest = blake3::hash(&contents);
        let open = || {
            fs::write(&original, &contents).unwrap();
            CopyOnDisk::new(&original, folder.path(), digest).unwrap()
        };
        let damage_copy = || fs::write(folder.path().join(format!("{digest}.copy")), b"").unwrap();

        let file = open();
        damage_copy();
        assert_eq!(file.read(10..12), Some(vec![10, 11]), "it is copied again");

        let file = open();
        file.read(10..12);
        damage_copy();
        fs::write(&original, [0; 200]).unwrap();
        assert_eq!([10..12, 20..22].map(|it| file.read(it)), [Some(vec![10, 11]), None]);
    }

    #[test]
    fn a_roster_that_is_too_large_for_memory_is_read_whole_after_its_copy_is_damaged() {
        let (folder, small) = (tempfile::tempdir().unwrap(), genesis_chain());
        let first = small.fleet().roster().hosts()[0];
        let hosts = (0..=ROSTER_IN_MEMORY_BYTES_MAX / size_of::<HostRecord>())
            .map(|id| first.moved_to(((0x0a00_0001 + id as u32).to_be_bytes(), 1).into()));
        let hosts = Vec::from_iter(hosts);
        let roster = sign_roster(small.fleet().genesis().clone(), &hosts, &OPERATOR).unwrap();
        let (original, bytes) = (folder.path().join("roster"), roster.to_bytes());
        fs::write(&original, &bytes).unwrap();

        let loaded =
            load_shared_roster(&original, &roster.id().to_string(), folder.path()).unwrap();
        let copy = folder.path().join(format!("{}.copy", blake3::hash(&bytes)));
        fs::write(&copy, b"").unwrap();
        assert!(loaded.to_bytes() == bytes);
        assert!(fs::read(copy).unwrap().starts_with(&bytes), "it is copied again");
    }
}
