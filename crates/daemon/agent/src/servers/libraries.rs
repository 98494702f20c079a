//! Lends the signature of a library's bug to every service that has the same library.
//!
//! This is a view of what the committee has certified, and of the builds' heads, which the log proves. So no host's word
//! is taken for it, and one entry decides for all the services. `journal/decisions/shared-libraries.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use cordon_host::Standing;
use cordon_ledger::BuildId;
use cordon_native::{BugName, Table};
use cordon_replay::Bundle;
use tokio::sync::watch;

use crate::locks::lock_mutex;
use crate::shared::Agent;

type Library = [u8; 32];

/// What a service does about a name. If lenders differ, the one that blocks least decides, which is the greatest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Treatment {
    Enforced,
    Observed,
    Overridden,
    Revoked,
}

/// Each name comes with the newest build of the service that lends it.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Loans(BTreeMap<BugName, (Treatment, BuildId)>);

type ByLibrary = Arc<BTreeMap<Library, Loans>>;

/// The loans as of the last change of the signatures, and as of so many reviews.
#[derive(Default)]
pub(super) struct Libraries(Mutex<Option<(watch::Receiver<()>, u64, ByLibrary)>>);

fn heads(agent: &Agent, service: &str) -> Vec<Arc<Bundle>> {
    let services = agent.guard.services();
    let heads = services.enrolled(service).filter_map(|it| agent.programs.head(it.1.module.digest));
    heads.filter(|it| it.checked_libraries().next().is_some()).collect()
}

impl Loans {
    fn add(&mut self, name: BugName, loan: (Treatment, BuildId)) {
        self.0.entry(name).and_modify(|it| *it = loan.max(*it)).or_insert(loan);
    }

    /// All that a service has decided. One that is only observed enforces nothing elsewhere, and hinders nothing.
    fn of(agent: &Agent, service: &str) -> Self {
        let Some(build) = agent.guard.services().get(service).map(|it| it.active) else {
            return Self::default();
        };
        let standing = Standing { may_block: true, ..agent.standing() };
        let table = agent.guard.arming_table(service);
        let blocks = !table.observed && agent.guard.standing_for(service, standing).may_block;
        let treatment = |name: &BugName| match () {
            () if table.revoked.contains(name) => Some(Treatment::Revoked),
            () if table.overridden.iter().any(|it| it.contains(name)) => {
                Some(Treatment::Overridden)
            }
            () if table.observed_names.contains(name) => Some(Treatment::Observed),
            () => blocks.then_some(Treatment::Enforced),
        };
        let names = table.certified.iter().chain(&table.revoked);
        Self(names.filter_map(|it| Some((*it, (treatment(it)?, build)))).collect())
    }

    /// The service's own decision about a name stands.
    pub fn extend(&self, table: &mut Table) {
        for (&name, &(treatment, _)) in &self.0 {
            if table.certified.contains(&name) || table.revoked.contains(&name) {
                continue;
            }
            match treatment {
                Treatment::Revoked => table.revoked.insert(name),
                _ => table.certified.insert(name),
            };
            match treatment {
                Treatment::Observed => _ = table.observed_names.insert(name),
                Treatment::Overridden => _ = table.overridden.get_or_insert_default().insert(name),
                Treatment::Enforced | Treatment::Revoked => {}
            }
        }
    }

    pub fn lender(&self, name: BugName) -> Option<BuildId> {
        self.0.get(&name).map(|it| it.1)
    }
}

fn by_library(agent: &Agent) -> ByLibrary {
    let mut last = lock_mutex(&agent.servers.libraries.0);
    let (changes, reviews) = (agent.guard.changes(), agent.servers.copies.reviews());
    if let Some((changes, known, loans)) = &*last
        && *known == reviews
        && !changes.has_changed().unwrap_or(true)
    {
        return loans.clone();
    }
    let (services, mut users) = (agent.guard.services(), BTreeMap::<_, BTreeSet<_>>::new());
    for (service, _) in services.iter() {
        for library in heads(agent, service).iter().flat_map(|it| it.checked_libraries()) {
            users.entry(library).or_default().insert(service);
        }
    }
    let mut all = BTreeMap::<_, Loans>::new();
    for service in BTreeSet::from_iter(users.into_values().filter(|it| it.len() > 1).flatten()) {
        let heads = heads(agent, service);
        for (name, loan) in Loans::of(agent, service).0 {
            let libraries = heads.iter().filter_map(|it| it.library_at_fault(name));
            libraries.for_each(|it| all.entry(it).or_default().add(name, loan));
        }
    }
    last.insert((changes, reviews, Arc::new(all))).2.clone()
}

/// What the services that have one of this one's libraries have decided about it.
pub(super) fn loans(agent: &Agent, service: &str) -> Loans {
    let (heads, mut loans) = (heads(agent, service), Loans::default());
    if heads.is_empty() {
        return loans;
    }
    let all = by_library(agent);
    for (head, library) in
        heads.iter().flat_map(|it| it.checked_libraries().map(move |own| (it, own)))
    {
        let lent = all.get(&library).into_iter().flat_map(|it| &it.0);
        let fitting = lent.filter(|it| head.library_at_fault(*it.0) == Some(library));
        fitting.for_each(|(name, loan)| loans.add(*name, *loan));
    }
    loans
}
