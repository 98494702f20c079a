//! Deletes the files of modules that the host no longer has to keep.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use cordon_ledger::{Digest, Time};

use crate::files::setup::{is_native_module, module_path};
use crate::limits::OLD_MODULE_KEPT;

/// Since when each file has been of no use.
#[derive(Default)]
pub(crate) struct OldModules(BTreeMap<PathBuf, Time>);

impl OldModules {
    /// Deletes each native module in `folder` that no call for a while has said to `keep`.
    ///
    /// A module of 0.1.0 stays, since nobody can build it again, and an upgrade reads its table of sites.
    pub fn sweep(&mut self, now: Time, folder: &Path, keep: &BTreeSet<Digest>) -> io::Result<()> {
        let kept = BTreeSet::from_iter(keep.iter().map(|&it| module_path(folder, it)));
        let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
        let unused = paths.filter(|path| !kept.contains(path) && is_native_module(path));
        self.0 = unused.map(|path| (path.clone(), *self.0.get(&path).unwrap_or(&now))).collect();
        let mut old = self.0.iter().filter(|it| now >= *it.1 + OLD_MODULE_KEPT);
        old.try_for_each(|(path, _)| fs::remove_file(path))
    }
}

#[cfg(test)]
mod tests {
    use cordon_replay::BUNDLE_FORMAT;

    use super::*;

    #[test]
    fn only_a_native_module_that_has_long_been_of_no_use_is_deleted() {
        let (folder, mut old) = (tempfile::tempdir().unwrap(), OldModules::default());
        let digests @ [live, _retired, needed_again, _of_0_1] =
            [0, 1, 2, 3].map(|it| Digest([it; 32]));
        let paths = digests.map(|it| module_path(folder.path(), it));
        paths.iter().for_each(|it| fs::write(it, BUNDLE_FORMAT).unwrap());
        fs::write(&paths[3], "cordon module 36\n").unwrap();
        let mut left_after = |now, keep: &[Digest]| {
            old.sweep(now, folder.path(), &keep.iter().copied().collect()).unwrap();
            paths.each_ref().map(|it| it.exists())
        };
        assert_eq!(left_after(Time::ZERO, &[live]), [true; 4]);
        assert_eq!(left_after(OLD_MODULE_KEPT / 2, &[live, needed_again]), [true; 4]);
        assert_eq!(left_after(OLD_MODULE_KEPT, &[live]), [true, false, true, true]);
        assert_eq!(left_after(2 * OLD_MODULE_KEPT, &[live]), [true, false, false, true]);
    }
}
