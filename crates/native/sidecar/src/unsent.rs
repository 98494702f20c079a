//! Keeps an ended server's counts for the next sidecar of its service and user, in case no agent comes in time.
//! Counts that an agent has died without reading wait here too.
//!
//! The file holds the frames that the agent would have got. It is in `/dev/shm`, which a server's unit can usually
//! write, and which outlasts that unit. Its sidecar locks it while it may still send the counts itself.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use cordon_native::link::{self, COUNTS_MAX, Count, ToAgent};

use crate::run::Link;

/// How many ended servers' counts can wait.
const FILES_MAX: usize = 64;
const FILE_BYTES_MAX: u64 = 1 << 20;

pub(crate) struct Unsent {
    path: PathBuf,
    _lock: File,
}

impl Unsent {
    /// For a sidecar that has reached the agent after all.
    pub fn withdraw(self) {
        fs::remove_file(&self.path).ok();
    }
}

impl Link {
    fn unsent_paths(&self) -> impl Iterator<Item = PathBuf> {
        let owner = (rustix::process::geteuid().as_raw(), &self.name);
        let hash = blake3::hash(format!("{owner:?} {:?}", self.api).as_bytes()).to_hex();
        (0..FILES_MAX).map(move |at| format!("/dev/shm/cordon-counts-{}-{at}", &hash[..32]).into())
    }

    pub(crate) fn leave_unsent(&self, counts: &[Count]) -> Option<Unsent> {
        let create = |path| {
            let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
            Some((path, file.ok()?))
        };
        let (path, mut file) = self.unsent_paths().find_map(create)?;
        let frames = counts.chunks(COUNTS_MAX).map(|it| link::frame(&ToAgent::Counts(it.into())));
        let written = file.lock().and_then(|()| file.write_all(&Vec::from_iter(frames).concat()));
        let unsent = Unsent { path, _lock: file };
        match written {
            Ok(()) => return Some(unsent),
            Err(_) => unsent.withdraw(),
        }
        None
    }

    /// Removes what ended sidecars have left, and returns it.
    pub(crate) fn take_unsent(&self) -> Vec<ToAgent> {
        let take = |path: PathBuf| {
            // Any user can make a file of this name.
            let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
            let file = File::options().read(true).custom_flags(flags).open(&path).ok()?;
            file.try_lock().ok()?;
            let about = file.metadata().ok()?;
            let is_own = about.uid() == rustix::process::geteuid().as_raw() && about.nlink() == 1;
            // An empty one has yet to be locked by its writer.
            if !is_own || about.len() == 0 {
                return None;
            }
            fs::remove_file(&path).ok()?;
            let mut frames = file.take(FILE_BYTES_MAX);
            Some(Vec::from_iter(std::iter::from_fn(|| link::read(&mut frames).ok())))
        };
        let messages = self.unsent_paths().filter_map(take).flatten();
        messages.filter(|it| matches!(it, ToAgent::Counts(_))).collect()
    }
}
