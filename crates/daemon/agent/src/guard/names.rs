//! The names that a service's running servers must know, from the guard's table of signatures.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use cordon_host::Lifts;
use cordon_ledger::{BugId, BuildId, HostId, Service, Services, Signature};
use cordon_native::{BugName, Table};

use crate::files::overrides::Overrides;
use crate::guard::{Guard, SignatureTable};
use crate::locks::{lock_mutex, read_lock};

/// The log's part of each table, with all that it was made from. It takes milliseconds to make for a long log,
/// and one start asks for it five times.
#[derive(Default)]
pub(super) struct LoggedNames {
    services: Weak<Services>,
    lifts: Weak<Lifts>,
    local: (Overrides, Option<(HostId, u8)>),
    tables: BTreeMap<BuildId, Arc<Table>>,
}

impl LoggedNames {
    fn of(
        &mut self,
        from: &SignatureTable,
        overrides: &Overrides,
    ) -> &mut BTreeMap<BuildId, Arc<Table>> {
        let (services, lifts) = (Arc::downgrade(&from.services), Arc::downgrade(&from.lifts));
        let local = (overrides.clone(), from.place);
        if !(self.services.ptr_eq(&services) && self.lifts.ptr_eq(&lifts) && self.local == local) {
            *self = Self { services, lifts, local, tables: BTreeMap::new() };
        }
        &mut self.tables
    }
}

impl SignatureTable {
    /// A table of only these `bugs`, each of which comes with whether it is enforced.
    fn names(
        &self,
        overrides: &Overrides,
        build: BuildId,
        bugs: impl Iterator<Item = (BugId, bool)>,
    ) -> Table {
        let services = &self.services;
        let heirs = overrides.entries_in(services).into_iter().flat_map(|it| services.heirs(it));
        let is_ours = |it: &Signature| services.sharing(build).any(|(other, _)| other == it.build);
        let lifted = heirs.filter_map(|entry| services.signature_at(entry)).filter(is_ours);
        let mut lifted = BTreeSet::from_iter(lifted.map(|it| services.first_name(it)));
        lifted.extend(overrides.first_names(services, build));
        let [mut certified, mut revoked, mut observed, mut overridden] = [const { Vec::new() }; 4];
        for (bug, is_enforced) in bugs {
            // The bugs of a build for the WebAssembly sandbox have no such names, and are left out.
            let Some(name) = BugName::from_id(bug) else { continue };
            if is_enforced { &mut certified } else { &mut revoked }.push(name);
            if is_enforced && self.is_observer(build, bug) {
                observed.push(name);
            }
            if !lifted.is_empty() && lifted.contains(&services.first_name(Signature { build, bug }))
            {
                overridden.push(name);
            }
        }
        Table {
            certified: BTreeSet::from_iter(certified),
            revoked: BTreeSet::from_iter(revoked),
            observed_names: BTreeSet::from_iter(observed),
            overridden: (!overrides.entries.is_empty()).then(|| BTreeSet::from_iter(overridden)),
            ..Table::default()
        }
    }
}

impl Guard {
    /// It holds no lock while it works, since a check may wait long for a core.
    fn logged(&self, from: &SignatureTable, overrides: &Overrides, build: BuildId) -> Arc<Table> {
        if let Some(table) = lock_mutex(&self.logged_names).of(from, overrides).get(&build) {
            return table.clone();
        }
        let rulings = from.services.each_ruling(build);
        let bugs = rulings.map(|(bug, it)| (bug, from.basis_of(build, bug, Some(it)).is_some()));
        let table = Arc::new(from.names(overrides, build, bugs));
        lock_mutex(&self.logged_names).of(from, overrides).insert(build, table.clone());
        table
    }

    /// How many single signatures this host only observes.
    pub fn observed_signatures(&self) -> usize {
        let services = self.services();
        let some = services.iter().filter(|it| services.observations(it.1.active).is_some());
        some.map(|(name, _)| self.arming_table(name).observed_names.len()).sum()
    }

    /// The arming table for every build of the service, without the tolerated faults.
    pub fn arming_table(&self, service: &str) -> Table {
        let (overrides, signatures) = (self.overrides(), read_lock(&self.table).clone());
        let Some(&Service { active: build, observe_only, .. }) = signatures.services.get(service)
        else {
            // The servers may still enforce a saved table, from which the override must lift.
            let overridden = (!overrides.entries.is_empty()).then(BTreeSet::new);
            return Table {
                switched_off: overrides.covers(service),
                overridden,
                ..Table::default()
            };
        };
        let _alone = lock_mutex(&self.making_table);
        let mut table = Table::clone(&self.logged(&signatures, &overrides, build));
        let confirmed = signatures.confirmed_for(build).flat_map(|it| it.1);
        let confirmed = confirmed.map(|&bug| (bug, signatures.basis(build, bug).is_some()));
        let new = signatures.names(&overrides, build, confirmed);
        table.certified.extend(new.certified);
        table.revoked.extend(new.revoked);
        table.observed_names.extend(new.observed_names);
        table.overridden.iter_mut().zip(new.overridden).for_each(|(all, new)| all.extend(new));
        Table { observed: observe_only, switched_off: overrides.covers(service), ..table }
    }
}
