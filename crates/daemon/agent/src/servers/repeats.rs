//! Remembers what became of one server's reports, so that a fault which comes again costs no second long search.
//!
//! Its last client's input is always tried. Otherwise one attack that cannot be replayed would mute its bug.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Instant;

use cordon_native::BugName;

use crate::locks::lock_mutex;
use crate::servers::limits::FUTILE_SEARCH_BACKOFF;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Searching,
    Submitting,
    RestsUntil(Instant),
}

/// The group's rooms bound the names that are at work, and a rest is not much longer than the search that earned it.
#[derive(Default)]
pub(super) struct Repeats(Mutex<BTreeMap<BugName, Stage>>);

impl Repeats {
    pub fn is_submitting(&self, name: BugName) -> bool {
        lock_mutex(&self.0).get(&name) == Some(&Stage::Submitting)
    }

    pub fn begin_submitting(&self, name: BugName) {
        lock_mutex(&self.0).insert(name, Stage::Submitting);
    }

    /// Returns whether the name may have a long search now.
    pub fn begin_search(&self, name: BugName, now: Instant) -> bool {
        let mut stages = lock_mutex(&self.0);
        stages.retain(|_, stage| !matches!(stage, Stage::RestsUntil(end) if *end <= now));
        !stages.contains_key(&name) && stages.insert(name, Stage::Searching).is_none()
    }

    /// Ends the work that `began` then.
    pub fn end(&self, name: BugName, submitted: bool, began: Instant, now: Instant) {
        let mut stages = lock_mutex(&self.0);
        if submitted {
            stages.remove(&name);
        } else {
            stages.insert(name, Stage::RestsUntil(now + (now - began) * FUTILE_SEARCH_BACKOFF));
        }
    }
}
