//! The coordinator, which runs only at place 0. It follows the scenario's timetable, selects each
//! step's hosts, and announces [`RunEvent`]s to every machine.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio::task::spawn_blocking;

use super::clock::micros;
use super::link::{JOIN_WITHIN, LOST_AFTER};
use super::machine::Machine;
use super::observations::Observations;
use super::progress::Progress;
use super::selection::HostSelector;
use super::state::{Harm, RunEvent, RunState};
use crate::checker::CATCH_UP_WITHIN;
use crate::fleet::operator;
use crate::history::{Cause, FaultKind, HostId, Micros, Record, Run, SECOND};
use crate::inputs::{Exploit, Fixture};
use crate::scenario::{Action, Transition, event::Backlog};

const TICK: Micros = 5_000;
/// Without `--outside-faults`, a machine that is silent for this long has failed.
const SILENT_MAX: Micros = 90 * SECOND;
/// A run goes on without a machine that has failed, if it keeps this many for each that it loses.
const MACHINES_PER_FAILURE: usize = 10;
/// Once only that few are missing from a stage, they get as long again as the others took, and at least this.
const GRACE_MIN: Micros = 30 * SECOND;
/// A run with that many machines writes its result this long after the scenario, whoever is still reading its hosts.
const FINISH_WITHIN: Micros = 180 * SECOND;
/// A backlog hands out at most this many entries before it waits for them.
const WAVE_MAX: u32 = 250;
const WAVE_PATIENCE: Micros = 60 * SECOND;
/// How long to wait for confirmed signatures to reach the log. Ordering has no deadline, but it
/// must finish. With f straddlers next in line to lead, one height can take about twenty seconds.
const ORDERING_PATIENCE: Micros = 60 * SECOND;

pub struct Coordinator {
    machine: Arc<Machine>,
    /// This copy runs a little ahead of the machine's own, because events are announced early.
    state: RunState,
    lost: BTreeSet<u32>,
    /// Those of the lost that have failed or fallen behind. The run does not wait for them again.
    left_out: BTreeSet<u32>,
    detected: BTreeSet<u32>,
    /// The run's time at which the scenario's clock read zero. A backlog moves it forward.
    zero: Micros,
    progress: Progress,
}

impl Coordinator {
    pub fn new(machine: Arc<Machine>) -> Self {
        let (state, progress) = (RunState::new(machine.scenario.hosts), Progress::new());
        let (lost, detected) = (BTreeSet::new(), BTreeSet::new());
        Self { machine, state, lost, left_out: BTreeSet::new(), detected, zero: 0, progress }
    }

    /// Runs the whole scenario, and returns when every machine's history has arrived. It gives the
    /// places that it had to leave out.
    pub async fn coordinate(mut self) -> Result<Vec<u32>> {
        let machine = self.machine.clone();
        self.begin().await?;
        let (mut last_transition, mut last_deadline) = (self.zero, self.zero);
        for transition in machine.scenario.transitions() {
            last_transition = self.zero + micros(transition.at);
            self.wait_until(last_transition - self.lead_time(), |_| false).await?;
            self.transition(transition, last_transition).await?;
            if let (true, Action::Outbreak(it)) =
                (transition.starts, &machine.scenario.steps[transition.step].action)
            {
                last_deadline = last_deadline.max(last_transition + micros(it.over) + 2 * SECOND);
            }
        }
        // A detection or a recovery just before the end still gets all of its allowed time.
        let end = last_deadline.max(self.zero + micros(machine.scenario.duration));
        self.wait_until(end, |_| false).await?;
        let last_detection =
            machine.link.recorder.observations().last_detection.max(last_transition);
        // A detection is answered only once it is confirmed, so a late one is not among the accepted yet.
        let mut released = machine.released();
        self.await_outbreaks(&released, last_detection + CATCH_UP_WITHIN + SECOND).await?;
        // A worm with no detectors may never be found.
        for (step, it) in machine.scenario.steps.iter().enumerate() {
            if matches!(it.action, Action::Worm(_)) && machine.scenario.detectors(step).is_empty() {
                let worm = &machine.plan.outbreaks[step];
                released.retain(|it| !worm.contains(it) || self.detected.contains(it));
            }
        }
        self.await_outbreaks(&released, last_detection + micros(machine.scenario.patience)).await?;
        self.await_ordering().await?;
        self.progress.say("reading every host's log");
        self.announce(RunEvent::Finish);
        let is_large = machine.fleet.layout.machines() as usize >= MACHINES_PER_FAILURE;
        let within = if is_large { FINISH_WITHIN } else { Micros::MAX };
        let has_finished = |place| machine.link.recorder.observations().finished.contains(&place);
        for place in self.await_machines("finish", within, has_finished).await? {
            self.leave_out(place, "it did not finish in time".into());
        }
        // The last readings may have revealed more confirmed signatures.
        self.await_ordering().await?;
        self.progress.say("auditing the log");
        self.audit().await?;
        self.progress.say("checking the history");
        Ok(self.left_out.into_iter().collect())
    }

    /// Waits `within` this time for every machine to reach a `stage`, and returns those that did not. It leaves out the
    /// last few if they take much longer than the rest.
    async fn await_machines(
        &mut self,
        stage: &str,
        within: Micros,
        has_reached: impl Fn(u32) -> bool,
    ) -> Result<Vec<u32>> {
        let machine = self.machine.clone();
        let (began, mut shown, mut grace_ends) = (machine.now(), machine.now(), Micros::MAX);
        loop {
            let (now, all) = (machine.now(), 0..machine.fleet.layout.machines());
            let missing =
                Vec::from_iter(all.filter(|&it| !self.lost.contains(&it) && !has_reached(it)));
            if missing.is_empty() || now - began > within {
                return Ok(missing);
            } else if self.can_do_without(missing.len()) {
                grace_ends = grace_ends.min(now + GRACE_MIN.max(now - began));
                for &place in missing.iter().filter(|_| now > grace_ends) {
                    self.leave_out(place, format!("it took too long to {stage}"));
                }
            }
            if now - shown > 10 * SECOND {
                shown = now;
                machine.say(&format!("waiting for {} to {stage}", places(&missing)));
            }
            self.wait_until(now + TICK, |_| false).await?;
        }
    }

    fn can_do_without(&self, more: usize) -> bool {
        (self.left_out.len() + more) * MACHINES_PER_FAILURE
            <= self.machine.fleet.layout.machines() as usize
    }

    /// Waits until these outbreaks, and every detection that was accepted, are in the log.
    async fn await_outbreaks(&mut self, outbreaks: &[u32], deadline: Micros) -> Result<bool> {
        let machine = self.machine.clone();
        let are_logged = |seen: &Observations| {
            let mut exploits = outbreaks.iter().map(|&it| &machine.plan.exploits[it as usize]);
            seen.accepted_are_logged()
                && exploits.all(|it| it.signatures().any(|it| seen.is_logged(&it)))
        };
        self.wait_until(deadline, are_logged).await
    }

    /// Waits until all that is confirmed now is in the log, if the committee has a quorum.
    async fn await_ordering(&mut self) -> Result<()> {
        if self.state.faulty_members() <= self.machine.scenario.tolerated() as usize {
            let confirmed = self.machine.link.recorder.observations().unordered.clone();
            let done = |observations: &Observations| {
                confirmed.iter().all(|signature| observations.is_logged(signature))
            };
            self.wait_until(self.machine.now() + ORDERING_PATIENCE, done).await?;
        }
        Ok(())
    }

    /// Runs `cordon audit`. By now every fault but crashes has been lifted. If more than f members
    /// are dead, the evidence may be out of reach, so the audit is skipped.
    async fn audit(&self) -> Result<()> {
        let (machine, state) = (&self.machine, &self.state);
        let dead =
            |host: &&HostId| state.has(**host, Harm::Crashed) || state.has(**host, Harm::Lost);
        if state.view.committee.iter().filter(dead).count() <= machine.scenario.tolerated() as usize
        {
            let config = machine.fleet.layout.operator();
            match spawn_blocking(move || operator::audit(&config)).await? {
                Ok(problems) => machine.record(Record::Audit { problems }),
                Err(error) => self.progress.say(&format!("no audit could be made: {error:#}")),
            }
        }
        Ok(())
    }

    /// Waits for every machine to join and every host to be ready, and starts the scenario's clock.
    async fn begin(&mut self) -> Result<()> {
        let machine = self.machine.clone();
        let (scenario, machines) = (&machine.scenario, machine.fleet.layout.machines());
        machine.record(Record::Run(Run {
            scenario: scenario.name.clone(),
            hosts: scenario.hosts,
            datacenters: scenario.datacenters,
            committee: scenario.committee,
            seed: scenario.seed,
            machines,
            wan_rtt_ms: scenario.wan_rtt.as_millis() as u64,
            wan_outside: machine.wan_outside,
            loss: scenario.loss,
        }));
        machine.record(Record::Wanted { signatures: machine.plan.wanted.clone() });
        let has_joined =
            |place| place == 0 || machine.link.peers.lock()[place as usize].heard.is_some();
        let absent = self.await_machines("join", micros(JOIN_WITHIN), has_joined).await?;
        ensure!(absent.is_empty(), "{} never joined: start the run there", places(&absent));
        self.progress.say(&format!("starting {} hosts", scenario.hosts));
        self.announce(RunEvent::Boot);
        let is_ready = |place| machine.link.recorder.observations().ready.contains(&place);
        self.await_machines("be ready", Micros::MAX, is_ready).await?;
        self.wait_until(Micros::MAX, |seen| !seen.view.leaders.is_empty()).await?;
        self.announce(RunEvent::Begin);
        self.zero = machine.now() + self.lead_time();
        machine.record_at(self.zero, Record::Began {});
        let ready = if self.left_out.is_empty() { "every host is" } else { "the others are" };
        self.progress.begin(&format!("{ready} ready, after {:.1} s", self.zero as f64 / 1e6));
        Ok(())
    }

    async fn transition(
        &mut self,
        Transition { starts, step, .. }: Transition,
        at: Micros,
    ) -> Result<()> {
        let machine = self.machine.clone();
        let action = &machine.scenario.steps[step].action;
        if !starts {
            self.progress.say(&format!("{} ends", action.name()));
            self.announce(RunEvent::End { step, at });
            return Ok(());
        }
        let selector = HostSelector { scenario: &machine.scenario, state: &self.state, step };
        let hosts = match (action, &machine.plan.attacked[step]) {
            (Action::Outbreak(it), Some(detectors)) => {
                let (mut detectors, seen) =
                    (detectors.clone(), machine.link.recorder.observations());
                let lost = seen
                    .lost_servers
                    .iter()
                    .filter(|lost| it.service.as_ref() == Some(&lost.service));
                lost.for_each(|lost| _ = detectors.remove(&lost.host));
                drop(seen);
                selector.among(&detectors, it.reporters)
            }
            _ => selector.select(),
        };
        self.progress.step(action, hosts.len());
        self.announce(RunEvent::Start { step, at, hosts });
        self.record_true_bugs(step);
        match action {
            Action::Rotate(_) => {
                let machine = machine.clone();
                self.machine.tasks.spawn(async move {
                    machine.sleep_until(at).await;
                    machine.rotate().await;
                });
            }
            Action::Deploy(deploy) => {
                let (machine, service) = (machine.clone(), deploy.service.clone());
                self.machine.tasks.spawn(async move {
                    machine.sleep_until(at).await;
                    machine.deploy(step, &service).await;
                });
            }
            Action::Backlog(backlog) => {
                self.backlog(step, backlog).await?;
                self.announce(RunEvent::End { step, at: machine.now() });
                self.zero += (machine.now() - at).max(0);
            }
            _ => {}
        }
        Ok(())
    }

    /// Records the true bugs that the step releases, so that the checker can tell fake signatures.
    fn record_true_bugs(&self, step: usize) {
        let Machine { plan, scenario, .. } = &*self.machine;
        let truth = |service: &str, bugs: &[String]| {
            self.machine.record(Record::Truth { service: service.into(), bugs: bugs.into() });
        };
        let doubling_ms = match &scenario.steps[step].action {
            Action::Worm(worm) => Some(worm.doubling.as_millis() as u64),
            _ => None,
        };
        for outbreak in plan.outbreaks[step].clone() {
            let exploit = &plan.exploits[outbreak as usize];
            let (service, bug) = (exploit.service.clone(), exploit.name.clone());
            truth(&service, &exploit.released);
            let replay_us = micros(plan.replay_times[outbreak as usize]);
            self.machine.record(Record::Outbreak {
                outbreak,
                service,
                bug,
                doubling_ms,
                replay_us,
            });
        }
        if !plan.spare_bugs[step].is_empty() {
            truth(Fixture::Toy.service(), &plan.spare_bugs[step]);
        }
    }

    async fn backlog(&mut self, step: usize, backlog: &Backlog) -> Result<()> {
        let machine = self.machine.clone();
        let waves = backlog.certificates.unwrap_or(0).max(backlog.entries.div_ceil(WAVE_MAX));
        let share =
            |of: u32, wave: u32| (u64::from(of) * u64::from(wave) / u64::from(waves)) as u32;
        let selector = HostSelector { scenario: &machine.scenario, state: &self.state, step };
        let mut reporters = selector.reporters(usize::MAX);
        reporters.retain(|&host| self.state.healthy(host));
        ensure!(!reporters.is_empty(), "a backlog needs a healthy host to report it");
        let mut reporters = reporters.into_iter().cycle();
        let mut awaited = Vec::new();
        for wave in 0..waves {
            let (first, end) = (share(backlog.entries, wave), share(backlog.entries, wave + 1));
            let numbers = (first..end).map(|entry| machine.plan.spare[step].start + entry);
            let exploits = numbers.map(|number| machine.inputs.fresh(Fixture::Toy, number));
            let exploits = exploits.collect::<Result<Vec<_>>>()?;
            let hosts = reporters.by_ref().take(exploits.len()).collect();
            self.announce(RunEvent::Wave { step, first, hosts });
            let signatures: Vec<_> = exploits.iter().flat_map(Exploit::signatures).collect();
            let rotations = share(backlog.rotations, wave)..share(backlog.rotations, wave + 1);
            let may_overlap = backlog.hurry && wave + 1 < waves && rotations.is_empty();
            let left_max = if may_overlap { WAVE_MAX as usize } else { 0 };
            awaited.retain(|it| !machine.link.recorder.observations().is_logged(it));
            awaited.extend(signatures.iter().cloned());
            // Each wave still has a block of its own, since the next waits for one of its entries.
            let done = |seen: &Observations| {
                signatures.iter().any(|it| seen.is_logged(it))
                    && awaited.iter().filter(|it| !seen.is_logged(it)).count() <= left_max
            };
            if !self.wait_until(machine.now() + WAVE_PATIENCE, done).await? {
                bail!(
                    "a backlog is stuck after {first} entries: does the committee have a quorum?"
                );
            }
            for _ in rotations {
                let epoch = self.state.view.epoch;
                machine.rotate().await;
                let seated = |observations: &Observations| observations.view.epoch > epoch;
                let seated = self.wait_until(machine.now() + WAVE_PATIENCE, seated).await?;
                ensure!(
                    seated,
                    "a backlog is stuck: the committee of epoch {epoch} never handed over"
                );
            }
        }
        self.tick()
    }

    /// Keeps announcing events until `done` holds or `deadline` passes. Returns whether `done`
    /// held.
    async fn wait_until(
        &mut self,
        deadline: Micros,
        done: impl Fn(&Observations) -> bool,
    ) -> Result<bool> {
        loop {
            let done = done(&self.machine.link.recorder.observations());
            self.tick()?;
            let left = deadline.saturating_sub(self.machine.now());
            if done || left <= 0 {
                return Ok(done);
            }
            let tick = if self.state.backlog.is_some() { 1_000 } else { TICK };
            tokio::time::sleep(Duration::from_micros(left.min(tick) as u64)).await;
        }
    }

    /// Announces the changes that the machines have recorded since the last call.
    fn tick(&mut self) -> Result<()> {
        let machine = self.machine.clone();
        let mut observations = machine.link.recorder.observations();
        let failures = std::mem::take(&mut observations.failures);
        if observations.view != self.state.view
            || !observations.unordered.iter().eq(self.state.unordered.iter())
        {
            let needed =
                machine.plan.wanted.iter().filter_map(|bug| observations.signatures.get(bug));
            let needed: Vec<_> =
                needed.filter(|i| !self.state.needed.contains(i)).copied().collect();
            self.progress.logged(&needed);
            let unordered = observations.unordered.iter().cloned().collect();
            self.announce(RunEvent::View { view: observations.view.clone(), needed, unordered });
        }
        for (step, hosts) in std::mem::take(&mut observations.infections) {
            self.announce(RunEvent::Infected { step, hosts });
        }
        for step in self.state.infected.keys().copied().collect::<Vec<_>>() {
            let outbreak = machine.plan.outbreaks[step].start;
            if observations.detected.contains(&outbreak) && self.detected.insert(outbreak) {
                self.progress.say("a detector has found the worm");
                self.announce(RunEvent::Detected { outbreak });
            }
        }
        self.progress.show(&self.state, &observations);
        drop(observations);
        failures.into_iter().try_for_each(|(place, why)| self.on_failure(place, why))?;
        self.check_machines()
    }

    fn on_failure(&mut self, place: u32, why: String) -> Result<()> {
        let may_go_on = self.left_out.contains(&place) || self.can_do_without(1);
        ensure!(may_go_on && place > 0, "at place {place}: {why}");
        self.leave_out(place, why);
        Ok(())
    }

    /// Stops waiting for a machine, so that a large run still yields its times. That is no fault in the history: its
    /// hosts are held to every promise, with whatever it has recorded of them by the end.
    fn leave_out(&mut self, place: u32, why: String) {
        if self.left_out.insert(place) {
            self.progress.say(&format!("place {place} is left out: {why}"));
            self.machine.record(Record::LeftOut { place, why });
            self.lost.insert(place);
            self.announce(RunEvent::Lost {
                place,
                hosts: self.machine.fleet.layout.hosts_at(place),
            });
        }
    }

    /// Notices machines that have gone silent or come back. Silence counts as a fault only with
    /// `--outside-faults`. Otherwise an overloaded machine could pass for a partition, and excuse
    /// its hosts.
    fn check_machines(&mut self) -> Result<()> {
        let (machine, peers) = (self.machine.clone(), self.machine.link.peers.lock().clone());
        for (place, heard) in
            (0..).zip(peers).filter_map(|(place, peer)| Some((place, peer.heard?)))
        {
            let silence = machine.now() - heard;
            if self.left_out.contains(&place) {
                continue;
            } else if !machine.outside_faults || self.zero == 0 {
                if silence > SILENT_MAX {
                    self.on_failure(place, "it has gone silent".into())?;
                }
            } else if silence > LOST_AFTER && self.lost.insert(place) {
                let (cause, hosts) = (Cause::Machine(place), machine.fleet.layout.hosts_at(place));
                let kind = FaultKind::Outside;
                machine.record_at(
                    heard,
                    Record::Fault { cause, kind, hosts: hosts.clone().collect() },
                );
                self.progress.say(&format!("place {place} is lost"));
                self.announce(RunEvent::Lost { place, hosts });
            } else if silence <= LOST_AFTER && self.lost.remove(&place) {
                self.progress.say(&format!("place {place} is back"));
                self.announce(RunEvent::Found { place });
            }
        }
        Ok(())
    }

    /// How early to announce an event, so that the farthest machine has it in time.
    fn lead_time(&self) -> Micros {
        let farthest = self.machine.link.peers.lock().iter().skip(1).map(|p| p.one_way_us).max();
        farthest.map_or(0, |one_way| one_way + 20_000)
    }

    fn announce(&mut self, event: RunEvent) {
        self.state.apply(&event, &self.machine.scenario);
        self.machine.link.events.push(event);
    }
}

fn places(places: &[u32]) -> String {
    format!("{} places, such as {:?}", places.len(), &places[..places.len().min(8)])
}
