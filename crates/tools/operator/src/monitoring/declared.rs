//! Compares the hosts that `operator.toml` says should run each service with those that do.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::HostId;
use wildmatch::WildMatch;

use crate::client::session::Session;
use crate::monitoring::servers::FleetCensus;
use crate::monitoring::status::Service;

/// Where the fleet falls short of the declaration.
#[derive(Default)]
pub(crate) struct Shortfall {
    /// By service, the hosts that should run it, and say that they do not.
    pub hosts: BTreeMap<String, Vec<HostId>>,
    pub gaps: Vec<String>,
}

pub(crate) fn find_shortfall(
    session: &Session,
    services: &[Service],
    census: &FleetCensus,
) -> Shortfall {
    let (declared, history) = (&session.config().runs, session.history());
    let mut found = Shortfall::default();
    if declared.is_empty() {
        return found;
    }
    let names = Vec::from_iter(session.hosts().into_iter().map(|it| (it, history.name(it))));
    for (name, patterns) in declared {
        let Some(service) = services.iter().find(|it| it.name == *name) else {
            found.gaps.push(format!("operator.toml says who runs {name:?}, which is not enrolled"));
            continue;
        };
        let mut wanted = BTreeSet::new();
        for pattern in patterns {
            let matcher = WildMatch::new(pattern);
            let mut named = names.iter().filter(|it| matcher.matches(&it.1)).peekable();
            if named.peek().is_none() {
                found.gaps.push(format!("{name} should run on {pattern:?}, which names no host"));
            }
            wanted.extend(named.map(|it| it.0));
        }
        for host in service.servers.iter().flat_map(|it| &it.builds).flat_map(|it| &it.hosts) {
            wanted.remove(host);
        }
        // A host that gave no count may well run it, and the status names that host elsewhere.
        let absent = Vec::from_iter(wanted.into_iter().filter(|&it| census.version(it).is_some()));
        if !absent.is_empty() {
            let hosts = history.some_names(&absent);
            found.gaps.push(format!("{name} should run on {hosts}, but has no server there"));
            found.hosts.insert(name.clone(), absent);
        }
    }
    found
}
