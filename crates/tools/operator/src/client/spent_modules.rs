//! Keeps the operator's cache from growing with every deploy.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use cordon_agent::setup::{is_native_module, module_path};
use cordon_ledger::{BuildId, Services};

use crate::limits::SPENT_MODULE_KEPT;

/// Deletes each module that was saved long ago, and of which every build is retired and never had a signature. A module
/// that the log does not name may await an approval, so it stays. So does one of 0.1.0, which nobody can build again.
pub(crate) fn sweep(cache: &Path, services: &Services) {
    let digest = |build| Some(services.build(build)?.module.digest);
    let mut spent = BTreeSet::from_iter((0..).map(BuildId).map_while(digest));
    let needed = services.live().map(|it| it.0).chain(services.ever_ordered().map(|it| it.build));
    needed.filter_map(digest).for_each(|it| _ = spent.remove(&it));
    for digest in spent {
        let path = module_path(cache, digest);
        let age =
            path.metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
        if age > Some(SPENT_MODULE_KEPT) && is_native_module(&path) {
            // The unpacked files go by themselves, and a cache that cannot be tidied still works.
            let head = cache.join("code").join(digest.to_string());
            let notes = ["head", "offer", "source", "lock"].map(|it| head.with_extension(it));
            notes.into_iter().chain([path]).for_each(|it| _ = fs::remove_file(it));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use cordon_ledger::Command;

    use super::*;
    use crate::testing::{ToyLog, on, toy};

    #[test]
    fn only_an_old_native_module_that_is_retired_and_had_no_signature_is_deleted() {
        let (cache, mut log) = (tempfile::tempdir().unwrap(), ToyLog::new());
        log.order(on(0, 1));
        for version in [1, 2, 3, 4, 4] {
            log.give(Command::Retire { service: "toy".into() });
            log.give(Command::Enrol(toy(version)));
        }
        let paths @ [_signed, _spent, recent, of_0_1, _live_again, _unknown] =
            &[0, 1, 2, 3, 4, 5].map(|it| module_path(cache.path(), toy(it).digest));
        for path in paths {
            fs::write(path, if path == of_0_1 { "cordon module 36\n" } else { "cordon build 1\n" })
                .unwrap();
            let age = SPENT_MODULE_KEPT * 2 * u32::from(path != recent);
            fs::File::open(path).unwrap().set_modified(SystemTime::now() - age).unwrap();
        }
        sweep(cache.path(), log.services());
        assert_eq!(paths.each_ref().map(|it| it.exists()), [true, false, true, true, true, true]);
    }
}
