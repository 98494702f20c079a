//! The context that all of a run's tasks on one machine share, and the calls that they make to
//! hosts.

use std::sync::Arc;
use std::time::Instant;

use cordon_control_block::{Arrivals, ControlBlock};
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;

use super::{
    link::Link, plan::Plan, recorded::Recorded, state::RunState, straggler_notes::StragglerNotes,
};
use crate::api::Endpoint;
use crate::fleet::Fleet;
use crate::fleet::servers::{Served, Servers};
use crate::history::{Call, HostId, Micros, Purpose, Record, Reply, Signature};
use crate::inputs::{Input, Inputs};
use crate::scenario::Scenario;

/// One machine's part in a run. The sibling modules add methods to it, grouped by task.
pub struct Machine {
    pub started: Instant,
    pub scenario: Scenario,
    pub inputs: Inputs,
    pub plan: Plan,
    pub fleet: Fleet,
    pub servers: Servers,
    pub control_block: ControlBlock,
    pub arrivals: Arrivals,
    pub link: Arc<Link>,
    pub state: Mutex<RunState>,
    pub recorded: Recorded,
    pub stragglers: Mutex<StragglerNotes>,
    /// Everything that must end before the last sweep.
    pub tasks: TaskTracker,
    /// The network delays packets by itself, so the lab does not.
    pub wan_outside: bool,
    /// Any machine may be cut off, or lose power, at any moment.
    pub outside_faults: bool,
}

impl Machine {
    pub fn now(&self) -> Micros {
        self.link.recorder.clock.now()
    }

    pub async fn sleep_until(&self, at: Micros) {
        self.link.recorder.clock.sleep_until(at).await;
    }

    pub fn record(&self, record: Record) {
        self.link.recorder.record(record);
    }

    pub fn record_lost_servers(&self) {
        self.servers.take_lost().into_iter().for_each(|it| self.record(Record::LostServer(it)));
    }

    /// Shows how far one of several machines has got.
    pub fn say(&self, text: &str) {
        if self.fleet.layout.machines() > 1 {
            eprintln!(
                "place {}, after {:.1} s: {text}",
                self.fleet.layout.place,
                self.started.elapsed().as_secs_f64()
            );
        }
    }

    pub fn record_at(&self, t: Micros, record: Record) {
        self.link.recorder.record_at(t, record);
    }

    /// This machine's hosts for which `wanted` holds.
    pub fn local(&self, wanted: impl Fn(&RunState, HostId) -> bool) -> Vec<HostId> {
        let state = self.state.lock();
        self.fleet.layout.local().filter(|&host| wanted(&state, host)).collect()
    }

    /// A signature's column in the table of arrivals.
    pub fn column(&self, signature: &Signature) -> Option<usize> {
        self.arrivals.column(&signature.service, &hex::decode(&signature.bug).ok()?)
    }

    pub fn set_network_conditions(&self, on: bool) {
        let Scenario { wan_rtt, loss, .. } = self.scenario;
        let delay = if on && !self.wan_outside { wan_rtt } else { Default::default() };
        self.control_block.set_network_conditions(delay, if on { loss } else { 0.0 });
    }

    /// Sends `input` to a host's server if it runs one, and otherwise shows it to the host's guard.
    pub async fn check(&self, host: HostId, purpose: Purpose, input: &Input) -> Reply {
        match self.send_to_server(host, purpose, input, drop).await {
            Some((_, call)) => call.reply,
            None => self.check_at_guard(host, purpose, input).await,
        }
    }

    pub async fn check_at_guard(&self, host: HostId, purpose: Purpose, input: &Input) -> Reply {
        self.post(host, Endpoint::Check, purpose, input).await
    }

    /// Returns when the last message was sent, and the call. It is `None` if the host runs no such server.
    pub async fn send_to_server(
        &self,
        host: HostId,
        purpose: Purpose,
        input: &Input,
        on_sent: impl Fn(i64),
    ) -> Option<(Micros, Call)> {
        let is_attack = purpose != Purpose::Legit;
        let (sent, served) =
            self.servers.send(&self.fleet, host, input, is_attack, on_sent).await?;
        let sent = self.link.recorder.clock.at(sent);
        self.record_lost_servers();
        let reply = match (served, is_attack) {
            (Served::Answered, _) | (Served::Broke, true) => Reply::Allow,
            (Served::Dropped | Served::RanOn, _) | (Served::Broke, false) => {
                Reply::Block { entry: None, held: false }
            }
        };
        let ran_on = served == Served::RanOn;
        let call = Call { live: true, ran_on, ..self.call(sent, host, purpose, input, reply) };
        self.record_at(sent, Record::Check { call: call.clone() });
        Some((sent, call))
    }

    /// Records each stop that no attack accounts for, and that was counted too late to be put down to its request.
    pub async fn record_late_stops(&self) {
        for (service, host) in self.servers.with_late_stops(&self.fleet).await {
            let input = Input::new(format!("{service}/legit/any"), Default::default(), Vec::new());
            let reply = Reply::Block { entry: None, held: false };
            let call = self.call(self.now(), host, Purpose::Legit, &input, reply);
            self.record(Record::Check { call: Call { live: true, ..call } });
        }
    }

    /// Asks a host's guard whether it has a signature for `input` already.
    pub async fn check_without_report(
        &self,
        host: HostId,
        purpose: Purpose,
        input: &Input,
    ) -> Reply {
        self.post(host, Endpoint::Probe, purpose, input).await
    }

    /// Submits `input` to a host as a detection.
    pub async fn detect(&self, host: HostId, purpose: Purpose, input: &Input) -> Reply {
        self.post(host, Endpoint::Detections, purpose, input).await
    }

    fn call(
        &self,
        sent: Micros,
        host: HostId,
        purpose: Purpose,
        input: &Input,
        reply: Reply,
    ) -> Call {
        let (bytes, took_us) = (input.bytes.len(), self.now() - sent);
        Call {
            host,
            purpose,
            input: input.name.clone(),
            bytes,
            took_us,
            reply,
            live: false,
            ran_on: false,
        }
    }

    async fn post(&self, host: HostId, to: Endpoint, purpose: Purpose, input: &Input) -> Reply {
        let sent = self.now();
        let reply = self.fleet.api.post(host, input.service(), to, input.bytes.clone()).await;
        let call = self.call(sent, host, purpose, input, reply.clone());
        if let Reply::Block { held: true, .. } = reply {
            let needs = self.inputs.reportable(input);
            self.record_at(sent, Record::Detection { call: call.clone(), needs });
        }
        let record = match to {
            Endpoint::Check | Endpoint::Probe => Record::Check { call },
            Endpoint::Detections => Record::Detection { call, needs: input.needs.clone() },
        };
        self.record_at(sent, record);
        reply
    }
}
