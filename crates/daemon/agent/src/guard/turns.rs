//! Has the hosts of one machine take turns to start sandboxes in the background.
//!
//! The kernel makes namespaces under locks for which the whole machine queues, whatever each thread's priority. With
//! hundreds of hosts starting theirs at once, a sandbox that a replay needed waited behind them all.

use std::fs::File;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, Weak};

/// One of a few files in the shared code cache. A host has the turn while it has locked its file.
#[derive(Default)]
pub(super) struct Turns {
    file: Option<Arc<File>>,
    held: Weak<Turn>,
}

pub(super) struct Turn(Option<Arc<File>>);

impl Turns {
    /// If the file cannot be made, the host always has the turn.
    pub fn in_folder(cache: &Path, number: u64) -> Self {
        let folder = cache.join("turns");
        if !folder.is_dir() {
            _ = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder);
        }
        let mut options = File::options();
        options.write(true).create(true).truncate(false).mode(0o600);
        Self {
            file: options.open(folder.join(number.to_string())).ok().map(Arc::new),
            held: Weak::new(),
        }
    }

    /// This never waits, and does not use the disk.
    pub fn take(&mut self) -> Option<Arc<Turn>> {
        let is_taken = |it: &File| matches!(it.try_lock(), Err(std::fs::TryLockError::WouldBlock));
        let new = || {
            (!self.file.as_deref().is_some_and(is_taken)).then(|| Arc::new(Turn(self.file.clone())))
        };
        self.held.upgrade().or_else(new).inspect(|it| self.held = Arc::downgrade(it))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        _ = self.0.as_deref().map(File::unlock);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_with_one_number_wait_for_each_other_and_no_others_do() {
        let cache = tempfile::tempdir().unwrap();
        let [mut first, mut second, mut other] =
            [0, 0, 1].map(|it| Turns::in_folder(cache.path(), it));
        let [turn, again] = [first.take().unwrap(), first.take().unwrap()];
        drop(turn);
        assert!(
            second.take().is_none() && other.take().is_some() && Turns::default().take().is_some()
        );
        drop(again);
        assert!(second.take().is_some());
    }
}
