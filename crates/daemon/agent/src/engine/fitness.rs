//! Tells the host the state of its disk and its sandboxes, from which [`Host::unfit_for`] judges what it can do.
//!
//! A sandbox is tried only if a replay on it has failed, or its start in the background. That is done in the
//! background, one trial at a time, with a pause that grows while trials fail.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use cordon_host::{Host, Input, Protocol, Sandboxes};
use cordon_ledger::{Digest, Time};

use crate::engine::Engine;
use crate::guard::warming::Duties;
use crate::limits::{SANDBOX_TRIAL_PAUSE, SANDBOX_TRIAL_PAUSE_MAX};
use crate::locks::lock_mutex;
use crate::shared::{Agent, EngineEvent};

#[derive(Default)]
pub(crate) struct Fitness {
    /// What the host was last told.
    told: (bool, Sandboxes),
    told_keys_failing: bool,
    /// When to look for sandboxes to try. It is [`Time::MAX`] during a trial.
    trial_at: Time,
    pause: Time,
    /// When to look again for sandboxes to start or stop.
    tend_at: Time,
}

impl Engine {
    pub(super) fn follow_fitness(&mut self, protocol: &mut dyn Protocol) {
        let (now, flusher) = (self.now(), &self.state.flusher);
        let is_failing = flusher.is_failing() || flusher.is_hung(now);
        if std::mem::replace(&mut self.state.fitness.told.0, is_failing) != is_failing {
            self.step(protocol, Input::DiskFailing(is_failing));
        }
        let is_failing = self.state.failed_key_writes.is_failing(now);
        if std::mem::replace(&mut self.state.fitness.told_keys_failing, is_failing) != is_failing {
            self.step(protocol, Input::KeysFailing(is_failing));
        }
        let has_unsaved_module = self.agent.programs.has_unsaved();
        let sandboxes =
            Sandboxes { has_unsaved_module, ..lock_mutex(&self.agent.sandboxes).clone() };
        if self.state.fitness.told.1 != sandboxes {
            self.state.fitness.told.1 = sandboxes.clone();
            self.step(protocol, Input::Sandboxes(sandboxes));
            self.agent.servers.review();
        }
        self.agent.metrics.sandbox_unavailable.set(protocol.host().lacks_a_sandbox().into());
        if self.state.fitness.trial_at <= now && protocol.host().is_ready() {
            self.try_sandboxes(protocol.host());
        }
    }

    pub(super) fn follow_duties(&mut self, duties: Duties) {
        if self.agent.warming.set_duties(duties) || self.state.fitness.tend_at <= self.now() {
            // Hosts that wait for a turn must not all try at the same moment.
            self.state.fitness.tend_at =
                self.now() + SANDBOX_TRIAL_PAUSE.mul_f32(0.5 + rand::random::<f32>());
            self.agent.tend_sandboxes();
        }
    }

    pub(super) fn next_turn_to_warm(&self) -> Option<Time> {
        Some(self.state.fitness.tend_at).filter(|_| self.agent.warming.awaits_turn.load(Relaxed))
    }

    pub(super) fn duties(&self, host: &Host) -> Duties {
        Duties {
            is_member: host.chain().committee().has(host.id())
                || host.chain().is_nominee(host.id()),
            needs: host.needs().clone(),
            detected: self.agent.servers.detected(),
            has_been_ready: host.is_ready(),
        }
    }

    fn try_sandboxes(&mut self, host: &Host) {
        let (agent, known) = (self.agent.clone(), self.state.fitness.told.1.clone());
        let failed = std::mem::take(&mut *lock_mutex(&agent.failed_replays));
        let is_doubtful = |module: &&cordon_ledger::Module| {
            [&failed, &known.broken].iter().any(|it| it.contains(&module.digest))
        };
        let live = host.chain().services().live().map(|it| &it.1.module);
        let doubtful = BTreeSet::from_iter(live.filter(is_doubtful).map(|it| it.digest));
        if doubtful.is_empty() && !known.is_unsupported {
            return self.state.fitness.trial_at = self.now() + SANDBOX_TRIAL_PAUSE;
        }
        self.state.fitness.trial_at = Time::MAX;
        self.agent.workers.spawn(move || {
            let is_unsupported = known.is_unsupported
                && cordon_replay::check_machine(&agent.config.code_folder()).is_err();
            let mut broken = doubtful;
            broken.retain(|&module| !is_unsupported && fails_to_start(&agent, module));
            let has_failed = is_unsupported || !broken.is_empty();
            *lock_mutex(&agent.sandboxes) = Sandboxes { is_unsupported, broken, ..known };
            agent.post(EngineEvent::SandboxesTried { has_failed });
        });
    }

    pub(super) fn on_sandboxes_tried(&mut self, has_failed: bool) {
        let pause = if has_failed { 2 * self.state.fitness.pause } else { Time::ZERO };
        self.state.fitness.pause = pause.clamp(SANDBOX_TRIAL_PAUSE, SANDBOX_TRIAL_PAUSE_MAX);
        self.state.fitness.trial_at = self.now() + self.state.fitness.pause;
    }
}

fn fails_to_start(agent: &Agent, module: Digest) -> bool {
    let Some(program) = agent.programs.get(module) else { return false };
    let error = program.native().and_then(|sandbox| sandbox.start().err());
    if let Some(error) = error.as_ref().filter(|_| agent.can_start(module)) {
        tracing::error!(service = program.name(), %error, "this host cannot replay on a build");
        if !agent.programs.is_whole(module).unwrap_or(false) {
            agent.fetch_again(module);
        }
    }
    error.is_some()
}
