//! Shows the operator what the servers have stopped or let through, in metrics, log lines and events.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cordon_host::{Containment, Stop, StopDetail};
use cordon_ledger::{RateLimiter, Signature};
use cordon_native::identity::Identity;
use cordon_native::link::{COUNTS_MAX, Count, Outcome};
use cordon_native::{BugName, Fault, SiteKey, Table};
use cordon_sandbox::Program;

use crate::clock::wall_clock_us;
use crate::locks::lock_mutex;
use crate::servers::limits::{
    SERVER_LINE_COST, SERVER_LINES_BURST, SERVER_NAMES_LOGGED_MAX, STOPS_KEPT_MAX,
};
use crate::servers::{Group, libraries, tables};
use crate::shared::Agent;

impl Group {
    /// Whether the group may have another log line now. Connecting again, under any name, earns none.
    pub(super) fn may_log(&self, agent: &Agent) -> bool {
        self.spend_line(agent, false)
    }

    /// Ended and crashed workers have an allowance of their own, because a flood of attacks uses up the other.
    pub(super) fn spend_line(&self, agent: &Agent, is_end: bool) -> bool {
        let account = (self.user, agent.label(&self.service).to_owned(), is_end);
        let mut accounts = lock_mutex(&agent.servers.log_lines);
        let lines = accounts.entry(account).or_insert(RateLimiter::new(SERVER_LINES_BURST));
        lines.admit(agent.started.elapsed(), SERVER_LINE_COST)
    }
}

#[derive(Default)]
pub(super) struct CountLog {
    /// The faults that one server lets go ahead, and that have had their line. Ordinary requests may trip
    /// them all day, so only the metrics count the later ones.
    logged: BTreeSet<(BugName, Outcome)>,
    /// How many requests have run on whose stops have yet to be told.
    running_on: BTreeMap<BugName, u32>,
}

/// A server's count, or the part of a count of stops that was blocked, or that ran on.
#[derive(Clone, Copy)]
pub(super) struct Share {
    count: Count,
    has_run_on: bool,
}

impl Share {
    fn metric_label(self) -> &'static str {
        match (self.count.outcome, self.has_run_on) {
            (Outcome::Blocked, true) => "ran_on",
            (Outcome::StoppedByDetector, true) => "ran_on_at_detector",
            (outcome, _) => outcome.into(),
        }
    }

    /// The event and the message of its log line.
    fn line(self) -> Option<(&'static str, &'static str)> {
        Some(match self.count.outcome {
            Outcome::Blocked if self.has_run_on => {
                ("ran_on", "stopped a fault, but its request ran on")
            }
            Outcome::StoppedByDetector if self.has_run_on => {
                ("ran_on", "a detector stopped a write with no signature, but its request ran on")
            }
            Outcome::Blocked => ("block", "blocked a request"),
            Outcome::StoppedByDetector => ("block", "a detector stopped a write with no signature"),
            Outcome::Observed => ("observed", "would have blocked a request"),
            Outcome::WorkerEnded => ("worker_ended", "ended a worker to stop a fault"),
            Outcome::ShortRead => ("short_read", "a read of a few bytes outside went ahead"),
            Outcome::Undecided => ("undecided", "a fault with no signature went ahead"),
            Outcome::Rewound | Outcome::Recovered | Outcome::RanOn => return None,
        })
    }
}

impl CountLog {
    /// Parts the stops whose requests ran on from those that were blocked.
    fn share_out(&mut self, counts: &[Count]) -> Vec<Share> {
        for count in counts.iter().filter(|it| it.outcome == Outcome::RanOn) {
            let waiting = self.running_on.entry(count.fault.name).or_default();
            *waiting = waiting.saturating_add(count.times);
        }
        let mut shares = Vec::new();
        for &count in counts.iter().filter(|it| it.outcome != Outcome::RanOn) {
            let mut ran_on = 0;
            if count.outcome.is_stop()
                && let Some(waiting) = self.running_on.get_mut(&count.fault.name)
            {
                ran_on = count.times.min(*waiting);
                *waiting -= ran_on;
            }
            let parts = [(count.times - ran_on, false), (ran_on, true)].into_iter();
            let share = |(times, has_run_on)| Share { count: Count { times, ..count }, has_run_on };
            shares.extend(parts.filter(|it| it.0 > 0).map(share));
        }
        self.running_on.retain(|_, waiting| *waiting > 0);
        while self.running_on.len() > COUNTS_MAX {
            self.running_on.pop_last();
        }
        shares
    }

    pub fn record(
        &mut self,
        agent: &Agent,
        server: (u64, Identity),
        group: &Arc<Group>,
        counts: &[Count],
    ) {
        let (awaits_log, mut table) = (awaits_log(agent, group), None);
        let (counts, service) = (&counts[..counts.len().min(COUNTS_MAX)], &group.service);
        for share @ Share { count: Count { fault, outcome, times, .. }, .. } in
            self.share_out(counts)
        {
            agent.metrics.on_server_fault(agent.label(service), share.metric_label(), times.into());
            let bug = if awaits_log { fault.name } else { tally(agent, group, &mut table, share) };
            let Some(line) = share.line() else { continue };
            let key = (fault.name, outcome);
            let is_once = matches!(outcome, Outcome::ShortRead | Outcome::Undecided);
            let has_line = (!is_once || !self.logged.contains(&key))
                && group.spend_line(agent, outcome == Outcome::WorkerEnded);
            if outcome.is_stop() && awaits_log {
                let mut early = lock_mutex(&agent.servers.early_stops);
                if early.len() < STOPS_KEPT_MAX {
                    early.push((group.clone(), server, share));
                }
            } else if outcome.is_stop() {
                keep_stop(agent, group, has_line.then_some(server), bug, share);
            }
            if has_line {
                self.logged.extend(
                    (is_once && self.logged.len() < SERVER_NAMES_LOGGED_MAX).then_some(key),
                );
                write_line(agent, (group, server.1), line, bug, &share.count);
            }
        }
        // A message may list a containment before the stop that it follows.
        for &Count { fault, outcome, .. } in counts {
            let Some(how) = containment(outcome) else { continue };
            let (now, origin) = (agent.started.elapsed(), (server.0, fault.name));
            let mut stops = lock_mutex(&agent.servers.stops);
            if how != Containment::RanOn {
                stops.contain(now, origin, how);
            } else if stops.awaits_containment(now, origin)
                && let Some(times) = self.running_on.remove(&fault.name)
            {
                // A server that 0.3.0 compiled counts its stop first, which may then be told by itself.
                stops.contain(now, origin, how);
                agent.metrics.on_server_fault(agent.label(service), "ran_on", times.into());
            }
            agent.servers.stops_changed.notify_one();
        }
    }
}

/// Whether the host may yet learn of the group's service.
fn awaits_log(agent: &Agent, group: &Group) -> bool {
    !agent.standing().has_log() && agent.label(&group.service).is_empty()
}

/// Records the attacks that have waited for their service's build, which a record names and takes its places from.
pub(super) fn record_early(agent: &Agent) {
    let mut early = lock_mutex(&agent.servers.early_stops);
    let (is_ready, mut tables) = (agent.standing().not_ready.is_none(), BTreeMap::new());
    for (group, server, share) in
        early.extract_if(.., |it| is_ready || agent.program(&it.0.service).is_some())
    {
        let bug = tally(agent, &group, tables.entry(group.service.clone()).or_default(), share);
        keep_stop(agent, &group, Some(server), bug, share);
    }
}

/// Adds the count to its signature's tally. Returns the name of that signature, or else the fault's own.
fn tally(agent: &Agent, group: &Group, table: &mut Option<Table>, share: Share) -> BugName {
    let Count { fault, outcome, times, .. } = share.count;
    if !matches!(outcome, Outcome::Blocked | Outcome::Observed) {
        return fault.name;
    }
    let table = table.get_or_insert_with(|| tables::current(agent, &group.service, None));
    let covering = table.enforced().filter(|name| name.covers(fault.name));
    let name = covering.min_by_key(|&name| name != fault.name);
    if let Some(signature) = name.and_then(|name| signature_of(agent, group, name)) {
        agent.event_log.tally(signature, |tally| match outcome {
            Outcome::Blocked if share.has_run_on => {}
            Outcome::Blocked => tally.blocks += u64::from(times),
            _ => tally.observed += u64::from(times),
        });
    }
    name.unwrap_or(fault.name)
}

fn containment(outcome: Outcome) -> Option<Containment> {
    match outcome {
        Outcome::Rewound => Some(Containment::Rewound),
        Outcome::Recovered => Some(Containment::Recovered),
        Outcome::RanOn => Some(Containment::RanOn),
        Outcome::WorkerEnded => Some(Containment::WorkerEnded),
        _ => None,
    }
}

/// Records a stopped attack. Without its `server`, it is only counted, as part of a flood.
fn keep_stop(
    agent: &Agent,
    group: &Group,
    server: Option<(u64, Identity)>,
    bug: BugName,
    Share { count, has_run_on }: Share,
) {
    let Some(signature) = signature_of(agent, group, bug) else { return };
    let (by_detector, contained) =
        (count.outcome == Outcome::StoppedByDetector, has_run_on.then_some(Containment::RanOn));
    let (client, fault, function, source) = Default::default();
    let bare = StopDetail { signature, by_detector, client, contained, fault, function, source };
    let detail = server.map(|(_, program)| {
        let cut = |text: String| text[..text.floor_char_boundary(Stop::TEXT_BYTES_MAX)].to_owned();
        let [fault, function, source] =
            describe(agent, (group, program), &count.fault).map(|it| it.map(cut));
        let client = count.client.map(|it| it.ip().to_canonical());
        StopDetail { client, fault, function, source, ..bare }
    });
    // A record with no details would say that the flood was blocked.
    let detail = detail.or(has_run_on.then_some(bare));
    // The signature of a library's bug may be another service's.
    let services = agent.guard.services();
    let is_own = services.build(signature.build).is_some_and(|it| it.module.name == group.service);
    let own = services.get(&group.service).filter(|_| !is_own).map(|it| it.active);
    let service = own.unwrap_or(signature.build);
    let stop = Stop { at_us: wall_clock_us(), service, count: count.times, detail };
    let origin = server.map(|server| (server.0, count.fault.name));
    lock_mutex(&agent.servers.stops).add(agent.started.elapsed(), origin, stop);
    agent.servers.has_new_stop.notify_one();
    agent.servers.stops_changed.notify_one();
}

pub(super) fn show_unreproduced(
    agent: &Agent,
    group: &Group,
    (program, fault): (Identity, Fault),
    why: &str,
) {
    agent.metrics.on_server_fault(agent.label(&group.service), "unreproduced", 1);
    // A server could invent any number of names. So only the builds' own sites are counted, and past a limit only by site.
    let has_room =
        signature_of(agent, group, fault.name).is_some_and(|it| agent.event_log.has_room_for(it));
    let name = if has_room { fault.name } else { BugName { object: SiteKey::NONE, ..fault.name } };
    if build_with(agent, (group, program), name).is_some()
        && let Some(signature) = signature_of(agent, group, name)
    {
        agent.event_log.tally(signature, |tally| tally.unreproduced += 1);
    }
    if !group.may_log(agent) {
        return;
    }
    let count = Count { fault, outcome: Outcome::Undecided, times: 1, client: None };
    let message = format!("cannot reproduce a server's fault, so it gets no signature: {why}");
    write_line(agent, (group, program), ("unreproduced", &message), name, &count);
}

fn signature_of(agent: &Agent, group: &Group, name: BugName) -> Option<Signature> {
    let (own, bug) = (agent.guard.active_build(&group.service)?.build, name.id());
    let lender = || libraries::loans(agent, &group.service).lender(name);
    let build = (!agent.guard.is_decided(own, &bug)).then(lender).flatten().unwrap_or(own);
    Some(agent.guard.signature_for(build, bug))
}

/// The server's own build if that has the site of `name`, or else the service's newest that has it.
pub(super) fn build_with(
    agent: &Agent,
    (group, program): (&Group, Identity),
    name: BugName,
) -> Option<Arc<Program>> {
    let mut programs =
        agent.builds(&group.service, Some(program)).loaded.into_iter().map(|it| it.1);
    programs.find(|it| it.has_site_of(name.id()))
}

/// The fault's kind, its function, and its file and line.
fn describe(
    agent: &Agent,
    server @ (group, _): (&Group, Identity),
    fault: &Fault,
) -> [Option<String>; 3] {
    let program = build_with(agent, server, fault.name).or_else(|| agent.program(&group.service));
    let fault = program.and_then(|it| it.describe(fault));
    // The server may run a program that is not enrolled, and has other sites.
    let place = fault.as_ref().filter(|fault| !fault.function.is_empty());
    [
        fault.as_ref().map(|fault| fault.kind.into()),
        place.map(|fault| fault.function.clone()),
        place.map(cordon_sandbox::Fault::source),
    ]
}

fn write_line(
    agent: &Agent,
    server @ (group, _): (&Group, Identity),
    (event, message): (&str, &str),
    bug: BugName,
    count: &Count,
) {
    let [fault, function, source] = describe(agent, server, &count.fault);
    tracing::info!(
        event,
        service = group.service,
        bug = signature_of(agent, group, bug).map(|signature| signature.short_name()),
        fault,
        function,
        source,
        host = agent.servers.host_name,
        client = count.client.map(|client| client.ip().to_string()),
        count = count.times,
        at_us = wall_clock_us(),
        "{message}"
    );
}
