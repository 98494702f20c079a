//! The store's files on a real file system: the agent's implementation of [`cordon_store::Disk`].

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Result, bail};
use cordon_store::SideFile;
use rustix::fs::{Advice, fadvise};

use crate::files::key_folder::{ANCHORS, LAST_VOTE, UNORDERED};
use crate::files::previous_agent::retry_while_held;
use crate::files::replace::{NEXT, Note, create, extend, replace};
use crate::locks::lock_mutex;

const STORE_FILE: &str = "store";
const SNAPSHOT_FILE: &str = "snapshot";

/// The store's files. If the disk is full or read-only, the agent still starts and reads what is
/// there, and writes fail until the disk is repaired.
pub(crate) struct FileDisk {
    /// The store's file, opened read-only, if it could not be opened for writing at the start. It
    /// then holds the file lock that keeps other agents out.
    read_only: Option<Arc<File>>,
    /// The store's file, once it is open for writing. Pruning replaces it with a new file.
    writable: Mutex<Option<Arc<File>>>,
    /// The name under which the file must stay.
    name: PathBuf,
    /// How long the file is known to have been.
    length: AtomicU64,
    folder: PathBuf,
    keys: PathBuf,
    last_vote: Note,
    /// Whether the folder has been synced since the store's file was created or replaced.
    name_is_durable: AtomicBool,
    /// See [`crate::Hooks::synced`].
    synced: Option<Box<dyn Fn(u64) + Send + Sync>>,
    /// This is locked while its step is taken. No other pruning can end meanwhile, since each begins with a write.
    last_step: Mutex<Option<LastStep>>,
}

/// What is left of a pruning once the engine has decided on its copy. The next write or check does it.
enum LastStep {
    /// Until the copy has the store's name, the old file holds the lock that keeps other agents out.
    Rename {
        _old: Option<Arc<File>>,
    },
    Delete,
}

impl FileDisk {
    /// Opens or creates the store in `folder`, and locks it against other agents.
    pub fn open(
        folder: &Path,
        keys: &Path,
        synced: Option<Box<dyn Fn(u64) + Send + Sync>>,
    ) -> Result<Self> {
        use io::ErrorKind::{NotFound, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
        let path = folder.join(STORE_FILE);
        let (read_only, writable) = match open_to_write(folder) {
            Ok(file) => (None, Some(file.into())),
            Err(error) => {
                let is_full_or_read_only =
                    [ReadOnlyFilesystem, StorageFull, QuotaExceeded].contains(&error.kind());
                match File::open(&path) {
                    Ok(file) => (Some(file.into()), None),
                    Err(absent) if absent.kind() == NotFound && is_full_or_read_only => {
                        (None, None)
                    }
                    Err(_) => {
                        bail!("cannot open {}; check `data` and its owner: {error}", path.display())
                    }
                }
            }
        };
        let disk = Self {
            read_only,
            writable: Mutex::new(writable),
            name: path,
            length: 0.into(),
            keys: keys.to_owned(),
            last_vote: Note::at(keys.join(LAST_VOTE)),
            folder: folder.to_owned(),
            name_is_durable: false.into(),
            synced,
            last_step: Mutex::default(),
        };
        let held = |error: &TryLockError| matches!(error, TryLockError::WouldBlock);
        // An agent that prunes its store unlocks and unlinks the old file, and locks the new one.
        // Getting the lock on an unlinked file therefore means that another agent is running.
        if let Some(file) = disk.readable()
            && (retry_while_held(|| file.try_lock(), held).is_err_and(|error| held(&error))
                || file.metadata().is_ok_and(|metadata| metadata.nlink() == 0))
        {
            bail!("another agent is using {}; stop it first", folder.display());
        }
        disk.length.store(cordon_store::Disk::size(&disk)?, Relaxed);
        Ok(disk)
    }

    /// Fails if the file has been deleted, replaced or cut short since it was opened. Writes and
    /// syncs would go on succeeding, but the next start would not find what they saved. Any other
    /// error is left for the writes to report.
    pub fn check_in_place(&self) -> io::Result<()> {
        let (length, file) = match self.finish_pruning() {
            Ok(_locked) => (self.length.load(Relaxed), self.readable()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(error),
            Err(_) => return Ok(()),
        };
        let Some(Ok(open)) = file.map(|file| file.metadata()) else { return Ok(()) };
        let is_gone = match fs::metadata(&self.name) {
            Ok(named) => (named.dev(), named.ino()) != (open.dev(), open.ino()),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        // A later write could lengthen the file again, so a short one is remembered.
        if open.len() < length {
            self.length.store(u64::MAX, Relaxed);
        }
        if is_gone || open.len() < length {
            let name = self.name.display();
            return Err(io::Error::other(format!("{name} has been deleted or replaced")));
        }
        Ok(())
    }

    /// The store's file stays the same while the result is held.
    fn finish_pruning(&self) -> io::Result<MutexGuard<'_, Option<LastStep>>> {
        let mut last_step = lock_mutex(&self.last_step);
        match *last_step {
            Some(LastStep::Rename { .. }) => fs::rename(self.next_store(), &self.name)
                .map_err(|error| name_file(&self.next_store(), &error))?,
            Some(LastStep::Delete) => _ = fs::remove_file(self.next_store()),
            None => {}
        }
        *last_step = None;
        Ok(last_step)
    }

    fn readable(&self) -> Option<Arc<File>> {
        lock_mutex(&self.writable).clone().or_else(|| self.read_only.clone())
    }

    /// The store's file for writing. If it could not be opened at the start, this tries again, and
    /// checks that the file is still the one that was read.
    fn writable(&self) -> io::Result<Arc<File>> {
        if let Some(file) = lock_mutex(&self.writable).clone() {
            return Ok(file);
        }
        let file = open_to_write(&self.folder)?;
        let now = file.metadata()?;
        let is_unchanged = match &self.read_only {
            Some(read_only) => {
                read_only.metadata().map(|then| (then.dev(), then.ino()))? == (now.dev(), now.ino())
            }
            None => now.len() == 0 && file.try_lock().is_ok(),
        };
        if !is_unchanged {
            return Err(io::Error::other("the store has been replaced; restart the agent"));
        }
        Ok(lock_mutex(&self.writable).get_or_insert(file.into()).clone())
    }

    fn path(&self, file: SideFile) -> PathBuf {
        match file {
            SideFile::Snapshot => self.folder.join(SNAPSHOT_FILE),
            SideFile::Anchors => self.keys.join(ANCHORS),
            SideFile::LastVote => self.last_vote.path.clone(),
            SideFile::Unordered => self.keys.join(UNORDERED),
        }
    }

    fn next_store(&self) -> PathBuf {
        self.folder.join(STORE_FILE).with_extension(NEXT)
    }
}

fn open_to_write(folder: &Path) -> io::Result<File> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    create(&folder.join(STORE_FILE), false)
}

/// The keys may be on another disk than the data, and the operator must know which one to mend.
fn name_file(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

impl cordon_store::Disk for FileDisk {
    fn size(&self) -> io::Result<u64> {
        self.readable().map_or(Ok(0), |file| Ok(file.metadata()?.len()))
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.readable().ok_or(io::ErrorKind::NotFound)?.read_exact_at(into, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        drop(self.finish_pruning()?);
        self.check_in_place()?;
        self.writable()?.write_all_at(bytes, offset)?;
        self.length.fetch_max(offset + bytes.len() as u64, Relaxed);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        drop(self.finish_pruning()?);
        self.writable()?.sync_data()?;
        if !self.name_is_durable.load(Relaxed) {
            for folder in fs::canonicalize(&self.folder)?.ancestors().take(2) {
                File::open(folder)?.sync_all()?;
            }
            self.name_is_durable.store(true, Relaxed);
        }
        self.check_in_place()?;
        if let Some(hook) = &self.synced {
            hook(self.size()?);
        }
        Ok(())
    }

    fn drop_cache(&self) {
        let Some(file) = self.readable().filter(|_| self.length.load(Relaxed) > 0) else { return };
        // The kernel drops only clean pages. If the sync fails, its pages are marked clean too.
        if let Err(error) = file.sync_data() {
            tracing::error!(%error, "cannot sync the store; some of it may be lost");
        }
        if let Err(error) = fadvise(&*file, 0, None, Advice::DontNeed) {
            tracing::error!(%error, "cannot drop the store's cached pages");
        }
    }

    fn load(&self, file: SideFile, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        let file = File::open(self.path(file))?;
        let mut read = vec![0; bytes.min(file.metadata()?.len().saturating_sub(offset) as usize)];
        file.read_exact_at(&mut read, offset).map(|()| read)
    }

    fn replace(&self, file: SideFile, parts: &[&[u8]], sync: bool) -> io::Result<()> {
        if file == SideFile::LastVote {
            return self.last_vote.write(&parts.concat());
        }
        let path = self.path(file);
        // This failure fails the flush, which is retried often. The engine logs it, once.
        if file == SideFile::Unordered {
            return replace(&path, parts, sync).map_err(|error| name_file(&path, &error));
        }
        replace(&path, parts, sync).inspect_err(
            |error| tracing::error!(%error, path = %path.display(), "cannot save a file"),
        )
    }

    fn extend(&self, file: SideFile, bytes: &[u8]) -> io::Result<()> {
        let path = self.path(file);
        extend(&path, bytes).map_err(|error| name_file(&path, &error))
    }

    fn blank(&self) -> io::Result<Self> {
        let file = create(&self.next_store(), true)?;
        file.try_lock()?;
        Ok(Self {
            read_only: None,
            writable: Mutex::new(Some(file.into())),
            name: self.next_store(),
            length: 0.into(),
            folder: self.folder.clone(),
            keys: self.keys.clone(),
            last_vote: Note::at(self.last_vote.path.clone()),
            name_is_durable: true.into(),
            synced: None,
            last_step: Mutex::default(),
        })
    }

    fn adopt(&self, copy: Self) -> io::Result<()> {
        let mut last_step = lock_mutex(&self.last_step);
        let _old = std::mem::replace(&mut *lock_mutex(&self.writable), copy.readable());
        *last_step = Some(LastStep::Rename { _old });
        self.length.store(copy.length.into_inner(), Relaxed);
        self.name_is_durable.store(false, Relaxed);
        Ok(())
    }

    fn discard(&self, _copy: Self) {
        *lock_mutex(&self.last_step) = Some(LastStep::Delete);
    }
}

#[cfg(test)]
mod tests {
    use cordon_store::Disk;

    use super::*;

    /// Whether a record is reported as saved, after `meddle` has had the store's path.
    fn saves_after(meddle: impl Fn(&Path) -> io::Result<()>) -> bool {
        let home = tempfile::tempdir().unwrap();
        let data = home.path().join("data");
        let disk = FileDisk::open(&data, home.path(), None).unwrap();
        disk.write_at(0, b"first").and_then(|()| disk.sync()).unwrap();
        meddle(&data.join(STORE_FILE)).unwrap();
        disk.write_at(5, b"second").and_then(|()| disk.sync()).is_ok()
    }

    #[test]
    fn nothing_counts_as_saved_once_the_store_is_deleted_replaced_or_cut_short() {
        assert!(saves_after(|_| Ok(())));
        assert!(!saves_after(|store| fs::remove_dir_all(store.parent().unwrap())));
        assert!(!saves_after(|store| {
            fs::rename(store, store.with_extension("old"))?;
            fs::write(store, b"a backup")
        }));
        assert!(!saves_after(|store| fs::write(store, b"old")));
    }

    #[test]
    fn a_pruned_copy_is_renamed_by_the_next_write_and_not_by_its_adoption() -> io::Result<()> {
        let home = tempfile::tempdir()?;
        let store = home.path().join(STORE_FILE);
        let disk = FileDisk::open(home.path(), home.path(), None).unwrap();
        disk.write_at(0, b"old and new")?;
        let copy = disk.blank()?;
        copy.write_at(0, b"new")?;
        disk.adopt(copy)?;
        assert_eq!(fs::read(&store)?, b"old and new");
        assert!(File::open(&store)?.try_lock().is_err(), "other agents are still kept out");
        disk.write_at(3, b"er")?;
        assert_eq!(fs::read(&store)?, b"newer");
        disk.discard(disk.blank()?);
        disk.check_in_place()?;
        assert!(!disk.next_store().exists());
        Ok(())
    }

    #[test]
    fn a_failure_to_write_the_copies_beside_the_keys_names_their_file() {
        let home = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(home.path(), &home.path().join("keys"), None).unwrap();
        let file = SideFile::Unordered;
        for failed in [disk.replace(file, &[b"copy"], true), disk.extend(file, b"copy")] {
            assert!(failed.unwrap_err().to_string().contains("keys/unordered"));
        }
    }

    #[test]
    fn no_write_follows_a_symbolic_link_out_of_the_data_folder() {
        for name in ["store", "store.next", "snapshot", "snapshot.next"] {
            let home = tempfile::tempdir().unwrap();
            let (data, key) = (home.path().join("data"), home.path().join("identity.key"));
            fs::create_dir(&data).unwrap();
            fs::write(&key, "secret").unwrap();
            std::os::unix::fs::symlink(&key, data.join(name)).unwrap();
            let disk = FileDisk::open(&data, home.path(), None).unwrap();
            assert_eq!(disk.write_at(0, b"record").is_ok(), name != "store");
            disk.replace(SideFile::Snapshot, &[b"state"], false).ok();
            disk.blank().ok();
            assert_eq!(fs::read_to_string(&key).unwrap(), "secret", "a link at {name}");
        }
    }
}
