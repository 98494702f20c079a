//! A crash is a warning: most servers are no detectors, and an attacker's first tries often kill them.
//!
//! The crash is logged and recorded, and its server stands in a second election for a while.
//! `journal/decisions/crashes-as-warnings.md` has the other options.

use std::collections::BTreeMap;
use std::sync::Arc;

use cordon_host::{Stop, StopDetail};
use cordon_ledger::Time;
use cordon_native::link::Crash;

use crate::clock::wall_clock_us;
use crate::locks::lock_mutex;
use crate::servers::limits::CRASH_WARNS_FOR;
use crate::servers::{Group, Server};
use crate::shared::Agent;

/// The latest crash of each enrolled service and user: its server's number, and when its warning ends.
#[derive(Default)]
pub(super) struct Warnings(BTreeMap<(String, u32), (u64, Time)>);

impl Warnings {
    /// Each server that has crashed lately, or if it has ended, the newest that has taken its place.
    pub fn servers(&self, linked: &BTreeMap<u64, Server>) -> Vec<u64> {
        let warned = |(owner, &(crashed, _)): (&(String, u32), _)| {
            let is_alike =
                |it: &(_, &Server)| (&it.1.group.service, it.1.group.user) == (&owner.0, owner.1);
            let successor = || linked.range(crashed..).rfind(is_alike);
            linked.get_key_value(&crashed).or_else(successor).map(|it| *it.0)
        };
        self.0.iter().filter_map(warned).collect()
    }
}

pub(super) fn record(agent: &Arc<Agent>, server: u64, group: &Group, crash: Crash) {
    let (crash, service) = (crash.bounded(), &group.service);
    agent.metrics.on_server_fault(agent.label(service), "crashed", 1);
    let has_line = group.spend_line(agent, true);
    if has_line {
        let stack = Vec::from_iter(crash.stack.iter().map(ToString::to_string)).join(", ");
        tracing::warn!(
            event = "crash",
            service,
            signal = crash.signal,
            function = crash.own_frames().next().map(|it| it.short()),
            stack,
            host = agent.servers.host_name,
            count = 1,
            at_us = wall_clock_us(),
            "a server's process crashed"
        );
    }
    let Some(build) = agent.guard.active_build(service).map(|it| it.build) else { return };
    let cut = |text: String| text[..text.floor_char_boundary(Stop::TEXT_BYTES_MAX)].to_owned();
    let mut frames = crash.own_frames().map(|it| it.short()).filter(|_| has_line);
    let (function, callers) = (frames.next().map(cut), Vec::from_iter(frames).join(", "));
    let detail = StopDetail {
        fault: Some(cut(format!("crash by {}", crash.signal))),
        function,
        source: (!callers.is_empty()).then(|| cut(callers)),
        ..StopDetail::of_crash(build)
    };
    let stop = Stop { at_us: wall_clock_us(), service: build, count: 1, detail: Some(detail) };
    // With no origin, like crashes within a moment share a record.
    lock_mutex(&agent.servers.stops).add(agent.started.elapsed(), None, stop);
    agent.servers.has_new_stop.notify_one();
    agent.servers.stops_changed.notify_one();
    warn(agent, (service.clone(), group.user), server);
}

fn warn(agent: &Arc<Agent>, owner: (String, u32), server: u64) {
    let until = agent.started.elapsed() + CRASH_WARNS_FOR;
    let earlier = lock_mutex(&agent.servers.warnings).0.insert(owner.clone(), (server, until));
    if earlier.is_none_or(|it| it.0 != server) {
        agent.servers.review();
    }
    if earlier.is_none() {
        tokio::spawn(end_warning(agent.clone(), owner));
    }
}

async fn end_warning(agent: Arc<Agent>, owner: (String, u32)) {
    let time_left = || {
        let warnings = &mut lock_mutex(&agent.servers.warnings).0;
        let left = warnings.get(&owner)?.1.checked_sub(agent.started.elapsed());
        if left.is_none() {
            warnings.remove(&owner);
        }
        left
    };
    while let Some(left) = time_left() {
        tokio::time::sleep(left).await;
    }
    agent.servers.review();
}
