//! Shows the operator what the servers have stopped or let through, in metrics, log lines and events.

use std::collections::BTreeSet;
use std::sync::Arc;

use cordon_ledger::{RateLimiter, Signature};
use cordon_native::link::{COUNTS_MAX, Count, Outcome};
use cordon_native::{BugName, Fault, SiteKey};
use cordon_sandbox::Program;

use crate::clock::{wall_clock, wall_clock_us};
use crate::locks::lock_mutex;
use crate::servers::limits::{SERVER_LINE_COST, SERVER_LINES_BURST, SERVER_NAMES_LOGGED_MAX};
use crate::servers::{Group, tables};
use crate::shared::Agent;

impl Group {
    /// Whether the group may have another log line now. Connecting again, under any name, earns none.
    pub(super) fn may_log(&self, agent: &Agent) -> bool {
        let account = (self.user, agent.label(&self.service).to_owned());
        let mut accounts = lock_mutex(&agent.servers.log_lines);
        let lines = accounts.entry(account).or_insert(RateLimiter::new(SERVER_LINES_BURST));
        lines.admit(wall_clock(), SERVER_LINE_COST)
    }
}

/// The faults that one server lets go ahead, and that have had their line. Ordinary requests may trip
/// them all day, so only the metrics count the later ones.
#[derive(Default)]
pub(super) struct CountLog(BTreeSet<(BugName, Outcome)>);

impl CountLog {
    pub fn record(&mut self, agent: &Agent, group: &Group, counts: &[Count]) {
        let mut table = None;
        for count @ &Count { fault, outcome, times, .. } in counts.iter().take(COUNTS_MAX) {
            agent.metrics.on_server_fault(
                agent.label(&group.service),
                outcome.into(),
                times.into(),
            );
            let mut signature = None;
            if matches!(outcome, Outcome::Blocked | Outcome::Observed) {
                let table =
                    table.get_or_insert_with(|| tables::current(agent, &group.service, None));
                let covering = table.enforced().filter(|name| name.covers(fault.name));
                signature = covering.min_by_key(|&name| name != fault.name);
            }
            let blocker = signature.filter(|_| outcome == Outcome::Blocked);
            if let Some(blocker) = blocker.and_then(|name| signature_of(agent, group, name)) {
                agent.event_log.tally(blocker, |tally| tally.blocks += u64::from(times));
            }
            let (event, message) = match outcome {
                Outcome::Blocked => ("block", "blocked a request"),
                Outcome::StoppedByDetector => {
                    ("block", "a detector stopped a write with no signature")
                }
                Outcome::Observed => ("observed", "would have blocked a request"),
                Outcome::WorkerEnded => ("worker_ended", "ended a worker to stop a fault"),
                Outcome::ShortRead => ("short_read", "a read of a few bytes outside went ahead"),
                Outcome::Undecided => ("undecided", "a fault with no signature went ahead"),
                Outcome::Rewound | Outcome::Recovered | Outcome::Quarantined => continue,
            };
            let key = (fault.name, outcome);
            let is_once = matches!(outcome, Outcome::ShortRead | Outcome::Undecided);
            if (!is_once || !self.0.contains(&key)) && group.may_log(agent) {
                self.0.extend((is_once && self.0.len() < SERVER_NAMES_LOGGED_MAX).then_some(key));
                write_line(agent, group, (event, message), signature.unwrap_or(fault.name), count);
            }
        }
    }
}

pub(super) fn show_unreproduced(agent: &Agent, group: &Group, fault: Fault, why: &str) {
    agent.metrics.on_server_fault(agent.label(&group.service), "unreproduced", 1);
    if !group.may_log(agent) {
        return;
    }
    // The tallies are kept by site, and only for the builds' own, so that a server cannot invent any number.
    let name = BugName { object: SiteKey::NONE, ..fault.name };
    if build_with(agent, group, name).is_some()
        && let Some(signature) = signature_of(agent, group, name)
    {
        agent.event_log.tally(signature, |tally| tally.unreproduced += 1);
    }
    let count = Count { fault, outcome: Outcome::Undecided, times: 1, client: None };
    let message = format!("cannot reproduce a server's fault, so it gets no signature: {why}");
    write_line(agent, group, ("unreproduced", &message), name, &count);
}

fn signature_of(agent: &Agent, group: &Group, name: BugName) -> Option<Signature> {
    Some(agent.guard.signature_for(agent.guard.active_build(&group.service)?.build, name.id()))
}

/// The newest of the service's builds that has the site of `name`.
fn build_with(agent: &Agent, group: &Group, name: BugName) -> Option<Arc<Program>> {
    let mut programs = agent.builds(&group.service, None).loaded.into_iter().map(|it| it.1);
    programs.find(|it| it.has_site_of(name.id()))
}

fn write_line(
    agent: &Agent,
    group: &Group,
    (event, message): (&str, &str),
    bug: BugName,
    count: &Count,
) {
    let program = build_with(agent, group, count.fault.name);
    let fault =
        program.or_else(|| agent.program(&group.service)).and_then(|it| it.describe(&count.fault));
    // The server may run a program that is not enrolled, and has other sites.
    let place = fault.as_ref().filter(|fault| !fault.function.is_empty());
    tracing::info!(
        event,
        service = group.service,
        bug = signature_of(agent, group, bug).map(|signature| signature.short_name()),
        fault = fault.as_ref().map(|fault| fault.kind),
        function = place.map(|fault| &fault.function),
        source = place.map(cordon_sandbox::Fault::source),
        host = agent.servers.host_name,
        client = count.client.map(|client| client.ip().to_string()),
        count = count.times,
        at_us = wall_clock_us(),
        "{message}"
    );
}
