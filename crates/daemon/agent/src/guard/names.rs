//! The names that a service's running servers must know, from the guard's table of signatures.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{BugId, BugTable, Build, Signature};
use cordon_native::{BugName, Table};

use crate::guard::Guard;
use crate::locks::read_lock;

impl Guard {
    /// The service's arming table, without its tolerated faults.
    ///
    /// Hosts may run any build that was ever active, so the table has the signatures of them all.
    /// Where two builds disagree about a name, the later one decides.
    pub fn arming_table(&self, service: &str) -> Table {
        let (overrides, table) = (self.overrides(), read_lock(&self.table));
        let services = table.services.clone();
        let Some(observed) = services.get(service).map(|it| it.observe_only) else {
            return Table::default();
        };
        let confirmed = table.confirmed.clone();
        let lifts = table.lifts.clone();
        drop(table);

        // A revocation, and a later `allow`, also apply to the signatures from which an upgrade carried
        // their entry over.
        let builds = || services.history(service);
        let lineages = |list: fn(&Build) -> &BugTable| -> BTreeSet<_> {
            let entries = builds().flat_map(|(_, build)| list(build).values());
            entries.flat_map(|&at| services.lineage(at)).collect()
        };
        let (lifted, reopened) = (lineages(|it| &it.revoked), lineages(|it| &it.allowed));
        let is_overridden = |at| {
            !overrides.entries.is_empty() && !services.lineage(at).is_disjoint(&overrides.entries)
        };
        let (mut in_force, mut overridden) = (BTreeMap::<BugId, bool>::new(), BTreeSet::new());
        for (build, state) in builds() {
            state.allowed.keys().for_each(|bug| _ = in_force.remove(bug));
            in_force.extend(confirmed.get(&build).into_iter().flatten().map(|&bug| (bug, true)));
            for (&bug, &at) in state.ordered.iter().filter(|(_, at)| !reopened.contains(at)) {
                let is_lifted = lifted.contains(&at) || lifts.suspends(Signature { build, bug });
                in_force.insert(bug, !is_lifted);
                overridden.extend(is_overridden(at).then_some(bug));
            }
            in_force.extend(state.revoked.keys().map(|&bug| (bug, false)));
        }
        // The bugs of a build for the WebAssembly sandbox have no such names, and are left out.
        let names = |wanted: bool| {
            let bugs = in_force.iter().filter(|&(_, &is)| is == wanted);
            bugs.filter_map(|(&bug, _)| BugName::from_id(bug)).collect()
        };
        let overridden = overridden.into_iter().filter_map(BugName::from_id).collect();
        Table {
            certified: names(true),
            revoked: names(false),
            overridden: (!overrides.entries.is_empty()).then_some(overridden),
            observed,
            switched_off: overrides.covers(service),
            ..Table::default()
        }
    }
}
