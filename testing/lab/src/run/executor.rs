//! The executor, which runs on every machine. It carries out each [`RunEvent`], in order, on the
//! machine's own hosts.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result, anyhow};
use cordon_control_block::{CUTS_MAX, Counter, Outbreak, Role};
use nix::sys::signal::Signal;
use tokio::task::JoinHandle;

use super::machine::Machine;
use super::state::{Ended, RunEvent, RunState};
use super::stop_hosts::HostStopper;
use super::{meter::Meter, roles};
use crate::fleet::{Fleet, disk};
use crate::history::{Cause, FaultKind, HostId, Micros, Purpose, Record};
use crate::inputs::Fixture;
use crate::scenario::{Action, Disk};

pub struct Executor {
    machine: Arc<Machine>,
    meter: Arc<Meter>,
    /// For each of the control block's cuts, the step that is using it.
    cuts: [Option<usize>; CUTS_MAX as usize],
    /// Each local host's synced lengths at earlier moments, for `disk = "old"`.
    marks: HashMap<HostId, Vec<u64>>,
    /// By step: the task that kills or pauses those of its hosts that were slow to be read.
    stoppers: HashMap<usize, JoinHandle<()>>,
}

impl Executor {
    pub fn new(machine: Arc<Machine>) -> Self {
        let meter = Arc::new(Meter::new(machine.clone()));
        let (marks, stoppers) = Default::default();
        Self { machine, meter, cuts: [None; CUTS_MAX as usize], marks, stoppers }
    }

    /// Carries out events until the run is over, and returns whether every promise held. The first
    /// `missed` events were announced before this process began, as after a power cut. They only
    /// update the state, and the history's faults.
    pub async fn run(self, missed: usize) -> Result<bool> {
        let link = self.machine.link.clone();
        let verdict = |event: &RunEvent| match event {
            RunEvent::Over { held } => Some(held.clone()),
            _ => None,
        };
        // A machine that was left out may still be in the middle of an earlier event.
        tokio::select! {
            biased;
            held = link.events.find(verdict) => held.map_err(|error| anyhow!("place 0 gave up: {error}")),
            Err(error) = self.follow(missed) => Err(error),
        }
    }

    async fn follow(mut self, missed: usize) -> Result<Infallible> {
        let (machine, mut next) = (self.machine.clone(), 0);
        loop {
            for event in machine.link.events.read(next).await {
                next += 1;
                if next > missed {
                    self.execute(event).await?;
                } else {
                    for (cause, hosts) in self.enter(&event).await? {
                        if let Cause::Step(_) = cause {
                            machine.healed(cause, &hosts);
                        }
                    }
                    if next == missed {
                        self.resume().await?;
                    }
                }
            }
        }
    }

    async fn enter(&mut self, event: &RunEvent) -> Result<Ended> {
        if let RunEvent::Start { step, hosts, .. } = event {
            self.before(*step, hosts).await;
        }
        if let RunEvent::End { step, .. } = event
            && let Some(stopper) = self.stoppers.remove(step)
        {
            stopper.await?;
        }
        self.apply(event)
    }

    async fn execute(&mut self, event: RunEvent) -> Result<()> {
        let machine = self.machine.clone();
        if let RunEvent::Start { at, .. } | RunEvent::End { at, .. } = event {
            machine.sleep_until(at).await;
        }
        let ended = self.enter(&event).await?;
        match event {
            RunEvent::Boot => self.boot().await?,
            RunEvent::Begin => self.meter.start(),
            RunEvent::Start { step, at, hosts } => self.start(step, at, &hosts, ended),
            RunEvent::End { step, .. } => self.end(step, ended).await?,
            RunEvent::Wave { step, first, hosts } => self.wave(step, first, hosts)?,
            RunEvent::Detected { outbreak } => {
                machine.tasks.spawn(machine.clone().probe(outbreak, Default::default()));
            }
            RunEvent::Found { .. } => {
                ended.into_iter().for_each(|(by, hosts)| machine.begin_catch_up(by, &hosts))
            }
            RunEvent::Finish => machine.finish(&self.meter).await,
            RunEvent::View { .. }
            | RunEvent::Infected { .. }
            | RunEvent::Lost { .. }
            | RunEvent::Over { .. } => {}
        }
        Ok(())
    }

    async fn boot(&mut self) -> Result<()> {
        let machine = self.machine.clone();
        machine.fleet.boot().await?;
        machine.say("its hosts are ready");
        if !machine.scenario.cold_start {
            let has_settled = machine.fleet.settle().await?;
            machine.say(if has_settled {
                "its hosts have settled"
            } else {
                "its hosts are still warming"
            });
        }
        self.mark_disks();
        self.meter.measure_idle();
        machine.servers.start(&machine.fleet).await;
        machine.record_lost_servers();
        machine.say("its servers are ready");
        machine.record(Record::Ready { cores: crate::cores() as u32 });
        self.start_polling();
        Ok(())
    }

    fn start_polling(&self) {
        let (view_poller, guard_poller) = (self.machine.clone(), self.machine.clone());
        tokio::spawn(async move { view_poller.poll_view().await });
        if self.machine.outside_faults {
            tokio::spawn(async move { guard_poller.poll_guards().await });
        }
    }

    /// After a power cut, restarts the hosts that should be running, on their disks as they are. It
    /// does not wait for them to be ready.
    async fn resume(&mut self) -> Result<()> {
        let machine = self.machine.clone();
        if machine.state.lock().view.committee.is_empty() {
            return self.boot().await;
        }
        // Place 0 announces this too, but only after some hosts would have had a head start.
        let place = machine.fleet.layout.place;
        self.apply(&RunEvent::Found { place })?;
        let (cause, hosts) = (Cause::Machine(place), machine.local(RunState::answers));
        machine.healed(cause, &machine.local(|state, host| !state.answers(host)));
        crate::blocking(|| self.restart(cause, hosts, None)).await?;
        self.meter.start();
        for step in machine.state.lock().active.clone() {
            self.stream(step);
        }
        self.start_polling();
        Ok(())
    }

    /// Does what must precede a step's start. In particular, a fault is recorded before it takes
    /// effect.
    async fn before(&mut self, step: usize, selected: &[HostId]) {
        let (machine, cause) = (&self.machine, Cause::Step(step));
        let hosts = machine.fleet.layout.only_local(selected);
        let kind = match machine.scenario.steps[step].action {
            Action::Crash(_) => FaultKind::Crashed,
            Action::Pause(_) => FaultKind::Paused,
            Action::Cut(_) => FaultKind::Cut,
            Action::Worm(_) => FaultKind::Infected,
            Action::Traitors(_) | Action::Junk(_) | Action::BadRelays(_) => {
                return self.before_lying(step, selected);
            }
            Action::Outbreak(_) | Action::Backlog(_) | Action::Rotate(_) => {
                return self.mark_disks();
            }
            // A starved host is held to every promise, so this is no fault in the history.
            Action::Starve(_) | Action::Traffic(_) | Action::Deploy(_) => return,
        };
        if kind.stops_answers() {
            let stopper =
                HostStopper { machine: machine.clone(), meter: self.meter.clone(), step, kind };
            self.stoppers.insert(step, stopper.begin(hosts).await);
        } else if !hosts.is_empty() {
            machine.record(Record::Fault { cause, kind, hosts });
        }
    }

    fn before_lying(&self, step: usize, selected: &[HostId]) {
        let machine = &self.machine;
        let mut by_lie = BTreeMap::<String, Vec<HostId>>::new();
        for (host, role) in self.roles(step, selected) {
            if machine.fleet.layout.local().contains(&host) {
                by_lie.entry(roles::label(role)).or_default().push(host);
            }
        }
        for (lie, hosts) in by_lie {
            machine.record(Record::Fault {
                cause: Cause::Step(step),
                kind: FaultKind::Lying(lie),
                hosts,
            });
        }
    }

    /// Applies an event to the run's state and to the control block.
    fn apply(&mut self, event: &RunEvent) -> Result<Ended> {
        let machine = self.machine.clone();
        let ended = machine.state.lock().apply(event, &machine.scenario);
        let action = |step: &usize| &machine.scenario.steps[*step].action;
        match event {
            RunEvent::Boot => self.tell_liars_of_outbreaks(0),
            RunEvent::Start { step, hosts, .. } => match action(step) {
                Action::Cut(cut) => {
                    let free = self.cuts.iter().position(Option::is_none);
                    let free = free.context("more than 64 cuts at once: give some an `until`")?;
                    self.cuts[free] = Some(*step);
                    machine.control_block.cut(free as u32, hosts, cut.one_way);
                }
                Action::Traitors(_) | Action::Junk(_) | Action::BadRelays(_) => {
                    machine.control_block.set_roles(self.roles(*step, hosts));
                }
                Action::Outbreak(_) | Action::Worm(_) => {
                    self.tell_liars_of_outbreaks(machine.plan.outbreaks[*step].end)
                }
                Action::Starve(starve) => self.starve(hosts, starve.stolen)?,
                Action::Backlog(backlog) => machine.set_network_conditions(!backlog.hurry),
                _ => {}
            },
            RunEvent::End { step, .. } => match action(step) {
                Action::Cut(_) => {
                    if let Some(cut) = self.cuts.iter().position(|by| *by == Some(*step)) {
                        self.cuts[cut] = None;
                        machine.control_block.heal(cut as u32);
                    }
                }
                Action::Traitors(_) | Action::Junk(_) | Action::BadRelays(_) => {
                    let hosts = ended.iter().flat_map(|(_, hosts)| hosts);
                    machine.control_block.set_roles(hosts.map(|&host| (host, Role::Honest)));
                }
                Action::Starve(_) => self.starve(&[], 0.0)?,
                Action::Backlog(_) => machine.set_network_conditions(true),
                _ => {}
            },
            _ => {}
        }
        Ok(ended)
    }

    fn starve(&self, selected: &[HostId], stolen: f64) -> Result<()> {
        let Fleet { layout, processes, .. } = &self.machine.fleet;
        processes.starve(&layout.only_local(selected), layout.local().len(), stolen)
    }

    fn start(&self, step: usize, at: Micros, selected: &[HostId], replaced: Ended) {
        let (machine, hosts) = (&self.machine, self.machine.fleet.layout.only_local(selected));
        match &machine.scenario.steps[step].action {
            Action::Outbreak(outbreak) => machine.outbreak(step, at, outbreak.over, selected),
            Action::Worm(_) | Action::Traffic(_) => self.stream(step),
            Action::Traitors(_) | Action::Junk(_) | Action::BadRelays(_) => {
                machine.fleet.wake(&hosts)
            }
            _ => {}
        }
        machine.record(Record::Played { step, late_us: machine.now() - at });
        for (cause, hosts) in replaced {
            machine.healed(cause, &hosts);
        }
    }

    fn stream(&self, step: usize) {
        let machine = self.machine.clone();
        match self.machine.scenario.steps[step].action.clone() {
            Action::Worm(worm) => drop(self.machine.tasks.spawn(machine.worm(step, worm))),
            Action::Traffic(traffic) => {
                drop(self.machine.tasks.spawn(machine.traffic(step, traffic)))
            }
            _ => {}
        }
    }

    async fn end(&self, step: usize, ended: Ended) -> Result<()> {
        let (machine, cause) = (&self.machine, Cause::Step(step));
        let selected: Vec<_> = ended.into_iter().flat_map(|(_, hosts)| hosts).collect();
        let hosts = machine.fleet.layout.only_local(&selected);
        match &machine.scenario.steps[step].action {
            Action::Crash(crash) => {
                crate::blocking(|| self.restart(cause, hosts, Some((step, crash.disk)))).await?
            }
            Action::Pause(_) => {
                machine.begin_catch_up(cause, &hosts);
                machine.fleet.processes.signal(&hosts, Signal::SIGCONT);
            }
            Action::Cut(_) => machine.begin_catch_up(cause, &hosts),
            Action::Traitors(_) | Action::Junk(_) | Action::BadRelays(_) => {
                machine.fleet.wake(&hosts);
                machine.healed(cause, &hosts);
            }
            _ => {}
        }
        Ok(())
    }

    /// Restarts crashed hosts, members first. Each host's time to catch up counts from its own
    /// start.
    fn restart(&self, cause: Cause, hosts: Vec<HostId>, disk: Option<(usize, Disk)>) -> Result<()> {
        let (machine, runtime) = (&self.machine, tokio::runtime::Handle::current());
        let crowd = hosts.len();
        let groups: (Vec<_>, Vec<_>) = hosts.iter().partition(|&&h| machine.state.lock().member(h));
        [groups.0, groups.1].iter().try_for_each(|hosts| {
            machine.fleet.start(hosts, |host| {
                if let Some((step, disk)) = disk {
                    let synced = machine.control_block.counter(host, Counter::SyncedBytes);
                    let rng = &mut machine.scenario.rng(&format!("disk of {host}"), step as u64);
                    let earlier = self.marks.get(&host).map_or(&[][..], Vec::as_slice);
                    let data = machine.fleet.layout.data(host);
                    synced
                        .store(disk::harm(&data, disk, synced.load(SeqCst), earlier, rng)?, SeqCst);
                }
                let _runtime = runtime.enter();
                let healing = machine.healed(cause, &[host]);
                machine.tasks.spawn(machine.clone().await_catch_up(host, healing, crowd));
                Ok(())
            })
        })
    }

    fn wave(&self, step: usize, first: u32, hosts: Vec<HostId>) -> Result<()> {
        for (number, host) in (self.machine.plan.spare[step].start + first..).zip(hosts) {
            if self.machine.fleet.layout.local().contains(&host) {
                let input = self.machine.inputs.fresh(Fixture::Toy, number)?.seen(0);
                let machine = self.machine.clone();
                self.machine
                    .tasks
                    .spawn(async move { machine.report(host, Purpose::Backlog, &input).await });
            }
        }
        Ok(())
    }

    fn roles(&self, step: usize, selected: &[HostId]) -> Vec<(HostId, Role)> {
        let (it, spare) = (&self.machine.scenario.steps[step], &self.machine.plan.spare[step]);
        let role =
            |(position, host)| (host, roles::role_of(it, step, spare, position, selected.len()));
        selected.iter().copied().enumerate().map(role).collect()
    }

    /// Tells the liars the signatures of the outbreak that is starting and of the next one.
    fn tell_liars_of_outbreaks(&self, started_before: u32) {
        let Machine { plan, scenario, control_block, .. } = &*self.machine;
        let starts = scenario.transitions().into_iter().filter(|transition| transition.starts);
        let order: Vec<_> =
            starts.flat_map(|transition| plan.outbreaks[transition.step].clone()).collect();
        let newest = order.iter().position(|outbreak| outbreak + 1 == started_before);
        let signature =
            |position: usize| Some(&plan.exploits[*order.get(position)? as usize].signature);
        control_block.set_outbreak_signature(Outbreak::Newest, newest.and_then(signature));
        control_block.set_outbreak_signature(
            Outbreak::Coming,
            signature(newest.map_or(0, |position| position + 1)),
        );
    }

    /// Notes how much of each host's data is synced now, as a state that `disk = "old"` can go back
    /// to.
    fn mark_disks(&mut self) {
        for host in self.machine.fleet.layout.local() {
            let synced =
                self.machine.control_block.counter(host, Counter::SyncedBytes).load(SeqCst);
            let marks = self.marks.entry(host).or_default();
            marks.retain(|mark| *mark < synced);
            marks.push(synced);
        }
    }
}
