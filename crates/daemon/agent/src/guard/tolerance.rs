//! The faults that a service's servers tolerate, whichever of its builds they run.
//!
//! The newest build that has a site decides what is tolerated there. So the servers of a replaced build
//! keep what their own sites need, and a build that is only staged lifts nothing on the others.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{Digest, Services};
use cordon_native::{SiteKey, Tolerated};
use cordon_replay::Bundle;

/// For each module, what it tolerates at those of its sites where any known module tolerates something.
#[derive(Default)]
pub(crate) struct Tolerance(BTreeMap<Digest, BTreeMap<SiteKey, Vec<Tolerated>>>);

impl Tolerance {
    /// A module must be added, or added again, after any that it is to overrule.
    pub fn add(&mut self, module: Digest, bundle: &Bundle) {
        let known = self.0.values().flat_map(BTreeMap::keys);
        let shared = known.filter(|&&site| bundle.sites().get(site).is_some());
        let mut sites: BTreeMap<_, Vec<_>> = shared.map(|&site| (site, Vec::new())).collect();
        for &tolerated in bundle.tolerated() {
            sites.entry(tolerated.0.name.site).or_default().push(tolerated);
        }
        self.0.insert(module, sites);
    }

    /// It is `None` until this host has the service's active build, and if that is not native.
    pub fn of(&self, services: &Services, name: &str) -> Option<BTreeSet<Tolerated>> {
        let service = services.get(name)?;
        self.0.get(&services.build(service.active)?.module.digest)?;
        let staged = service.staged.and_then(|it| services.build(it));
        let builds = staged.into_iter().chain(services.history(name).map(|(_, build)| build));
        let known = builds.filter_map(|build| self.0.get(&build.module.digest));
        let mut newest = BTreeMap::new();
        newest.extend(known.flatten().map(|(&site, faults)| (site, faults)));
        Some(newest.into_values().flatten().copied().collect())
    }
}
