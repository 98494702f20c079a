//! Counts this host's servers by service and build, for the metrics and for `cordon status`.

use std::collections::BTreeMap;

use cordon_host::{Census, CensusRow, Harm};
use cordon_ledger::Time;

use crate::clock::wall_clock_us;
use crate::locks::lock_mutex;
use crate::servers::{can_get_signatures, can_replay};
use crate::shared::Agent;

/// A sidecar that is refused tries again many times within this long.
const REFUSAL_COUNTS_FOR: Time = Time::from_secs(2);

pub(crate) fn census(agent: &Agent) -> Census {
    let (services, mut rows) = (agent.guard.services(), BTreeMap::<_, CensusRow>::new());
    for (name, service) in services.iter() {
        let retired_engine = agent.programs.awaits_upgrade(&services, name);
        if retired_engine || agent.program(name).is_some_and(|it| it.takes_transcripts()) {
            let row = CensusRow { retired_engine, ..CensusRow::default() };
            rows.insert((Some(service.active), Some(service.active)), row);
        }
    }
    let is_fit = can_get_signatures(agent);
    for server in lock_mutex(&agent.servers.linked).values() {
        let (name, Some(armed)) = (&server.group.service, server.armed) else { continue };
        let build = agent.builds(name, Some(server.program)).own;
        let enforces = server.outbox.borrow().as_ref().is_some_and(|(edition, _)| {
            let table = &edition.table;
            let is_on = table.tolerated.is_some() && !table.observed && !table.switched_off;
            is_on && armed.signatures as usize >= table.enforced().count()
        });
        let is_native = !agent.programs.awaits_upgrade(&services, name);
        let row = rows.entry((services.get(name).map(|it| it.active), build)).or_default();
        row.running += 1;
        // Any other program may have no checks at all, or other names for its bugs.
        row.armed += u16::from(build.is_some() && enforces && is_native);
        let is_fit = is_fit && can_replay(agent, name, build);
        row.detecting +=
            u16::from(build.is_some() && armed.detector && !server.is_paused && is_fit);
    }
    let mut refused = lock_mutex(&agent.servers.refused);
    refused.retain(|_, at| agent.started.elapsed() < *at + REFUSAL_COUNTS_FOR);
    // Nothing says how many there are, or what they enforce. So they count as one that is not armed.
    for (name, build) in refused.keys() {
        rows.entry((services.get(name).map(|it| it.active), *build)).or_default().running += 1;
    }
    let rows = rows.into_iter().map(|((service, build), row)| CensusRow { service, build, ..row });
    Census {
        version: env!("CARGO_PKG_VERSION").into(),
        rows: rows.take(Census::ROWS_MAX).collect(),
    }
}

/// What attacks have lately done to this host's servers.
pub(crate) fn harms(agent: &Agent) -> Vec<Harm> {
    lock_mutex(&agent.servers.stops)
        .harms_since(wall_clock_us().saturating_sub(Harm::COUNTS_FOR_US))
}
