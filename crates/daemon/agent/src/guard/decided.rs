//! The names of the bugs on which the committee has decided.
//!
//! Each request that faults is compared with them all, and reading a name from its id takes a hash.

use std::collections::BTreeMap;
use std::sync::Arc;

use cordon_ledger::{BugId, BuildId};
use cordon_native::BugName;

use crate::guard::Guard;
use crate::locks::lock_mutex;

type Names = Arc<[(BugName, BugId)]>;

/// The last result for each live build. It only saves hashes, so it need not be current.
pub(super) type LastNames = BTreeMap<BuildId, Names>;

impl Guard {
    /// The names of [`Guard::decided_bugs`], in the order of their ids.
    pub fn decided_names(&self, build: BuildId) -> Vec<BugName> {
        let last = lock_mutex(&self.last_names).get(&build).cloned().unwrap_or_default();
        let (names, services) = (named(self.decided_bugs(build), &last), self.services());
        let bare = names.iter().map(|it| it.0).collect();
        let mut all = lock_mutex(&self.last_names);
        all.insert(build, names);
        all.retain(|&build, _| services.live_build(build).is_some());
        bare
    }
}

fn named(mut bugs: Vec<BugId>, last: &[(BugName, BugId)]) -> Names {
    bugs.sort_by_key(|&it| u128::from_be_bytes(it));
    bugs.dedup();
    let mut last = last.iter().copied().peekable();
    let name = |bug: BugId| {
        while last.next_if(|it| u128::from_be_bytes(it.1) < u128::from_be_bytes(bug)).is_some() {}
        last.next_if(|it| it.1 == bug).or_else(|| Some((BugName::from_id(bug)?, bug)))
    };
    bugs.into_iter().filter_map(name).collect()
}

#[cfg(test)]
mod tests {
    use cordon_native::{Class, SiteKey};

    use super::*;

    #[test]
    fn the_names_do_not_depend_on_the_last_ones() {
        let name = |site| BugName {
            class: Class::Bounds,
            site: SiteKey::new(site).unwrap(),
            object: SiteKey::NONE,
        };
        let ids = |set: u64| {
            Vec::from_iter((0..5).filter(|it| set >> it & 1 == 1).map(|it| name(it + 1).id()))
        };
        for (last, now) in (0..32).flat_map(|last| (0..32).map(move |now| (last, now))) {
            let mut expected = ids(now);
            expected.sort();
            let names =
                named([ids(now), ids(now), vec![[0xff; 16]]].concat(), &named(ids(last), &[]));
            assert_eq!(Vec::from_iter(names.iter().map(|it| it.0.id())), expected);
        }
    }
}
