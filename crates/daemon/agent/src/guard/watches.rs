//! Which active builds stand in for signatures that an upgrade did not carry over. See
//! [`Services::watched`].

use std::collections::BTreeMap;

use cordon_ledger::{BuildId, LogIndex, Service, Services};

/// The answer for each active build, with the last entry that changed an earlier build of its service.
/// Finding the answer reads every earlier signature, which is too slow to repeat at each block.
#[derive(Clone, Default)]
pub(super) struct Watches(BTreeMap<BuildId, (Option<LogIndex>, bool)>);

impl Watches {
    pub fn following(&self, services: &Services) -> Self {
        let watch = |(name, &Service { active, .. }): (&str, &Service)| {
            let earlier =
                services.history(name).filter(|it| it.0 < active && !services.is_shared(it.0));
            let changed_at = earlier.map(|it| it.1.changed_at).max();
            let known = self.0.get(&active).copied().filter(|it| it.0 == changed_at);
            (active, known.unwrap_or_else(|| (changed_at, services.watched(name).next().is_some())))
        };
        Self(services.iter().map(watch).collect())
    }

    pub fn has(&self, build: BuildId) -> bool {
        self.0.get(&build).is_some_and(|it| it.1)
    }
}
