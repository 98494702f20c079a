//! The store's file, and when it is written.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use cordon_ledger::Time;

use crate::predecessor::outwait;

pub(crate) const STORE_FILE: &str = "store";
/// An ordinary host's copy of the log can be fetched again, so it is written once the outbreak
/// has passed, and synced when the kernel sees fit.
const LAZY: Time = Time::from_secs(2);
/// In push times. Where hosts share cores, their writes must not pile up in the next block's way.
const LAZY_SPREAD: f32 = 50.0;
const LAZY_BYTES_MAX: usize = 256 << 10;
const RETRY: Time = Time::from_millis(250);

pub(crate) struct FileDisk {
    file: File,
    folder: PathBuf,
    name_is_durable: AtomicBool,
    synced: Option<Box<dyn Fn(u64) + Send + Sync>>,
}

impl FileDisk {
    pub fn open(folder: &Path, synced: Option<Box<dyn Fn(u64) + Send + Sync>>) -> Result<Self> {
        let path = folder.join(STORE_FILE);
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let file = fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(folder)
            .and_then(|()| options.open(&path));
        let file = file.with_context(|| {
            format!("cannot open {}; check `data` and its owner", path.display())
        })?;
        let held = |error: &TryLockError| matches!(error, TryLockError::WouldBlock);
        if outwait(|| file.try_lock(), held).is_err_and(|error| held(&error)) {
            bail!("another agent is using {}; stop it first", folder.display());
        }
        Ok(Self { file, folder: folder.to_owned(), name_is_durable: false.into(), synced })
    }
}

impl cordon_store::Disk for FileDisk {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(into, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()?;
        if !self.name_is_durable.load(Relaxed) {
            for folder in fs::canonicalize(&self.folder)?.ancestors().take(2) {
                File::open(folder)?.sync_all()?;
            }
            self.name_is_durable.store(true, Relaxed);
        }
        if let Some(hook) = &self.synced {
            hook(self.size()?);
        }
        Ok(())
    }
}

/// Runs one flush at a time. Syncs that are asked for meanwhile share the next.
#[derive(Default)]
pub(crate) struct Flusher {
    /// How many syncs the running flush will answer.
    running: Option<usize>,
    waiting: usize,
    due: Option<Time>,
    retry_at: Time,
}

impl Flusher {
    pub fn on_append(&mut self, now: Time, push_time: Time, unflushed_bytes: usize) {
        let spread = || push_time.mul_f32(rand::random_range(0.0..LAZY_SPREAD));
        let lazy = self.due.unwrap_or_else(|| now + LAZY + spread());
        self.due = Some(if unflushed_bytes > LAZY_BYTES_MAX { now } else { lazy });
    }

    pub fn on_sync(&mut self, now: Time) {
        self.waiting += 1;
        self.due = Some(now);
    }

    /// Whether to start a flush now, and if so whether it must sync.
    pub fn start(&mut self, now: Time) -> Option<bool> {
        self.next_tick().filter(|&due| due <= now)?;
        self.due = None;
        Some(*self.running.insert(std::mem::take(&mut self.waiting)) > 0)
    }

    /// Returns how many syncs are now done.
    pub fn finish(&mut self, now: Time, succeeded: bool) -> usize {
        let syncs = self.running.take().unwrap_or(0);
        if succeeded {
            return syncs;
        }
        self.waiting += syncs;
        (self.due, self.retry_at) = (Some(now), now + RETRY);
        0
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.due.filter(|_| self.running.is_none()).map(|due| due.max(self.retry_at))
    }
}
