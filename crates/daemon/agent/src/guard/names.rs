//! The names that a service's running servers must know, from the guard's table of signatures.

use std::collections::BTreeSet;

use cordon_ledger::{Service, Signature};
use cordon_native::{BugName, Table};

use crate::guard::Guard;
use crate::locks::read_lock;

impl Guard {
    /// How many single signatures this host only observes.
    pub fn observed_signatures(&self) -> usize {
        let services = self.services();
        let some = services.iter().filter(|it| services.observations(it.1.active).is_some());
        some.map(|(name, _)| self.arming_table(name).observed_names.len()).sum()
    }

    /// The arming table for every build of the service, without the tolerated faults.
    pub fn arming_table(&self, service: &str) -> Table {
        let (overrides, signatures) = (self.overrides(), read_lock(&self.table).clone());
        let services = &signatures.services;
        let Some(&Service { active: build, observe_only, .. }) = services.get(service) else {
            return Table::default();
        };
        let heirs = overrides.entries.iter().flat_map(|&entry| services.heirs(entry));
        let is_ours = |it: &Signature| services.sharing(build).any(|(other, _)| other == it.build);
        let overridden = heirs.filter_map(|entry| services.signature_at(entry)).filter(is_ours);
        let overridden = BTreeSet::from_iter(overridden.map(|it| services.first_name(it)));
        let mut table = Table {
            overridden: (!overrides.entries.is_empty()).then(BTreeSet::new),
            observed: observe_only,
            switched_off: overrides.covers(service),
            ..Table::default()
        };
        for (bug, basis) in signatures.decided(build) {
            // The bugs of a build for the WebAssembly sandbox have no such names, and are left out.
            let Some(name) = BugName::from_id(bug) else { continue };
            let list = if basis.is_some() { &mut table.certified } else { &mut table.revoked };
            list.insert(name);
            if basis.is_some() && signatures.is_observer(build, bug) {
                table.observed_names.insert(name);
            }
            if let Some(list) = &mut table.overridden
                && overridden.contains(&services.first_name(Signature { build, bug }))
            {
                list.insert(name);
            }
        }
        table
    }
}
