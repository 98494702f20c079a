//! Counts this host's servers by service and build, for the metrics and for `cordon status`.

use std::collections::{BTreeMap, BTreeSet};

use cordon_host::{Census, CensusRow, Harm, HarmKind, Stop};
use cordon_ledger::Time;
use cordon_native::{BugName, Class, SiteKey, Table};

use crate::clock::wall_clock_us;
use crate::locks::lock_mutex;
use crate::servers::counts::build_with;
use crate::servers::tables::current;
use crate::servers::{Server, can_get_signatures, can_replay};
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
    // The thread that sends the tables may be starved, so the last one sent need not be the one that is due.
    let kind = |server: &Server| (server.group.service.clone(), server.program);
    let kinds = BTreeSet::from_iter(lock_mutex(&agent.servers.linked).values().map(kind));
    let due = BTreeMap::from_iter(kinds.iter().map(|it| (it, current(agent, &it.0, Some(it.1)))));
    for server in lock_mutex(&agent.servers.linked).values() {
        let (name, Some(armed)) = (&server.group.service, server.armed) else { continue };
        let build = agent.builds(name, Some(server.program)).own;
        let enforces = server.outbox.borrow().as_ref().is_some_and(|(edition, _)| {
            let table = &edition.table;
            let is_on = table.tolerated.is_some() && !table.observed && !table.switched_off;
            let has_all = |due: &Table| {
                let mut sent = table.enforced();
                // Both lists are in order.
                due.enforced().all(|name| sent.any(|it| it == name))
            };
            is_on
                && armed.signatures as usize >= table.enforced().count()
                && due.get(&kind(server)).is_some_and(has_all)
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

/// The signature that has this key. A use after free also comes to cover the other blocks that reach its site.
fn signature_with(table: &Table, key: SiteKey) -> Option<BugName> {
    let own = table.enforced().find(|it| it.site == key || it.object == key);
    own.or_else(|| table.enforced().find(|it| it.class == Class::Freed))
}

/// A harm for each signature that keeps some of this host's servers checking everywhere.
fn slowdowns(agent: &Agent) -> impl Iterator<Item = Harm> {
    let slowed = |server: &Server| {
        let name = signature_with(&server.outbox.borrow().as_ref()?.0.table, server.slowing_key?)?;
        Some((server.group.clone(), server.program, name))
    };
    let slowed = Vec::from_iter(lock_mutex(&agent.servers.linked).values().filter_map(slowed));
    let mut counts = BTreeMap::<_, u32>::new();
    for (group, program, name) in slowed {
        let Some(active) = agent.guard.active_build(&group.service) else { continue };
        let signature = agent.guard.signature_for(active.build, name.id());
        let place = build_with(agent, (&group, program), name).and_then(|it| it.locate(name.id()));
        let place = place.map(|it| format!(" in {}", it.function)).unwrap_or_default();
        let mut bug = signature.short_name() + &place;
        bug.truncate(bug.floor_char_boundary(Stop::TEXT_BYTES_MAX));
        *counts.entry((active.build, bug)).or_default() += 1;
    }
    counts.into_iter().map(|((service, bug), count)| Harm {
        service,
        kind: HarmKind::Slowed,
        count,
        function: Some(bug),
    })
}

/// What attacks and their signatures have lately done to this host's servers.
pub(crate) fn harms(agent: &Agent) -> Vec<Harm> {
    let since_us = wall_clock_us().saturating_sub(Harm::COUNTS_FOR_US);
    let harms = lock_mutex(&agent.servers.stops).harms_since(since_us);
    harms.into_iter().chain(slowdowns(agent)).take(Harm::LIST_MAX).collect()
}
