//! The services that this host's own servers and callers use, and whose builds it therefore holds.
//!
//! The list outlasts a restart, so that a caller who comes seldom finds the build there. It is only a hint, and is
//! not synced.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cordon_ledger::Time;

use crate::files::hashed;
use crate::files::replace::replace;
use crate::limits::{USE_LASTS, USE_NOTED_EVERY, USED_SERVICES_BYTES_MAX};
use crate::locks::{read_lock, write_lock};

pub(crate) struct UsedServices {
    file: PathBuf,
    all: RwLock<BTreeMap<String, Use>>,
}

struct Use {
    /// The date of its last use, as the file has it.
    noted: Time,
    /// Whether it has been used since the last review.
    is_recent: AtomicBool,
}

impl UsedServices {
    pub fn load(file: PathBuf) -> Self {
        let saved: Vec<(String, Time)> =
            hashed::read(&file, USED_SERVICES_BYTES_MAX).unwrap_or_default();
        let all =
            saved.into_iter().map(|(name, noted)| (name, Use { noted, is_recent: false.into() }));
        Self { file, all: RwLock::new(all.collect()) }
    }

    pub fn names(&self) -> Vec<String> {
        read_lock(&self.all).keys().cloned().collect()
    }

    /// Returns whether the service was used already.
    pub fn renew(&self, service: &str) -> bool {
        read_lock(&self.all).get(service).inspect(|it| it.is_recent.store(true, Relaxed)).is_some()
    }

    pub fn add(&self, service: &str) {
        write_lock(&self.all)
            .insert(service.into(), Use { noted: Time::ZERO, is_recent: true.into() });
    }

    /// Dates the recent uses and those of the `running` servers, and calls `on_unused` for each service that it
    /// forgets. Returns whether the list must be saved.
    pub fn review(
        &self,
        date: Time,
        running: &BTreeSet<String>,
        on_unused: impl Fn(String),
    ) -> bool {
        let (mut all, mut has_changed) = (write_lock(&self.all), false);
        let is_unused = |name: &String, it: &mut Use| {
            let is_used = it.is_recent.swap(false, Relaxed) || running.contains(name);
            if is_used && date.abs_diff(it.noted) > USE_NOTED_EVERY {
                (it.noted, has_changed) = (date, true);
            }
            date.abs_diff(it.noted) > USE_LASTS
        };
        // The lock is held, so that the news of a later use cannot overtake this.
        let forgotten = all.extract_if(.., is_unused).map(|it| on_unused(it.0)).count();
        has_changed || forgotten > 0
    }

    pub fn save(&self) -> io::Result<()> {
        let all = Vec::from_iter(read_lock(&self.all).iter().map(|it| (it.0.clone(), it.1.noted)));
        replace(&self.file, &[&hashed::to_bytes(&all)], false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_use_outlasts_a_restart_and_ends_only_after_long_disuse() {
        let (folder, date) = (tempfile::tempdir().unwrap(), 100 * USE_LASTS);
        let (used, running) =
            (UsedServices::load(folder.path().join("used")), ["server".into()].into());
        ["called", "gone", "server"].iter().for_each(|it| used.add(it));
        assert!(used.review(date, &running, |_| panic!()));
        used.save().unwrap();

        let used = UsedServices::load(folder.path().join("used"));
        assert!(!used.review(date + USE_NOTED_EVERY, &running, |_| panic!()));
        assert!(used.renew("called") && !used.renew("other"));
        assert!(used.review(date + 2 * USE_LASTS, &running, |it| assert_eq!(it, "gone")));
        assert_eq!(used.names(), ["called", "server"]);
    }
}
