//! The lab as the hosts' clients: detections, the worm, legitimate traffic, and probes of the
//! guards.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, rngs::StdRng};
use rand_distr::{Distribution, Exp1, Zipf};
use tokio::sync::Semaphore;

use super::clock::micros;
use super::machine::Machine;
use super::reader::{Depth, sweep};
use super::state::{Harm, RunState};
use crate::history::{
    Call, Cause, FaultKind, HostId, LostServer, Micros, Purpose, Record, Reply, SECOND,
};
use crate::inputs::Input;
use crate::scenario::event;

/// For each outbreak, over the whole fleet: how many hosts are probed while it lasts.
const PROBED_DURING: usize = 8;
/// For each outbreak, how many hosts get an unseen variant and a legitimate request at its
/// deadline.
const PROBED_AFTER: usize = 64;
const PROBE_EVERY: Duration = Duration::from_millis(20);

/// The most requests in flight for one worm or one stream of traffic. When hosts are slow the
/// stream falls behind, so that it does not take the connections that detections need.
const IN_FLIGHT_MAX: usize = 128;
const TICK: Duration = Duration::from_millis(5);

impl Machine {
    /// Hands each reporter on this machine its variant, with the reporters spread evenly through
    /// `over`.
    pub fn outbreak(
        self: &Arc<Self>,
        step: usize,
        at: Micros,
        over: Duration,
        selected: &[HostId],
    ) {
        let outbreaks = self.plan.outbreaks[step].clone();
        for (position, &host) in selected.iter().enumerate() {
            if self.fleet.layout.local().contains(&host) {
                let outbreak = outbreaks.start + (position % outbreaks.len()) as u32;
                let (turn, turns) =
                    (position / outbreaks.len(), selected.len().div_ceil(outbreaks.len()));
                let machine = self.clone();
                self.tasks.spawn(async move {
                    machine
                        .sleep_until(at + micros(over.mul_f64(turn as f64 / turns as f64)))
                        .await;
                    if turn > 0 && !machine.state.lock().active.contains(&step) {
                        return;
                    }
                    let input = machine.plan.exploits[outbreak as usize].seen(turn as u64);
                    if machine.plan.is_real(outbreak) {
                        machine.attack_detector(host, outbreak, &input).await;
                    } else {
                        machine.report(host, Purpose::Outbreak(outbreak), &input).await;
                    }
                });
            }
        }
        outbreaks.for_each(|outbreak| drop(self.tasks.spawn(self.clone().probe(outbreak, over))));
    }

    /// Sends one attack to a detector's server. The outbreak's clock runs whatever the server does with it.
    async fn attack_detector(self: &Arc<Self>, host: HostId, outbreak: u32, input: &Input) {
        let is_covered =
            !input.needs.is_empty() && self.enforces(host, input.service(), &input.needs);
        let reply = if is_covered { Reply::Covered { entry: None } } else { Reply::Reported };
        match self.send_to_detector(host, outbreak, input).await {
            Some((sent, call)) => {
                let (call, needs) = (Call { reply, ..call }, input.needs.clone());
                self.record_at(sent, Record::Detection { call, needs });
            }
            None => {
                let (service, why) =
                    (input.service().into(), format!("was gone, so {} was not sent", input.name));
                self.record(Record::LostServer(LostServer { service, host, why }));
            }
        }
    }

    async fn send_to_detector(
        self: &Arc<Self>,
        host: HostId,
        outbreak: u32,
        input: &Input,
    ) -> Option<(Micros, Call)> {
        let watch = |since_us| {
            let machine = self.clone();
            if !self.is_immune(host, outbreak) {
                self.tasks
                    .spawn(async move { machine.watch_detector(host, outbreak, since_us).await });
            }
        };
        self.send_to_server(host, Purpose::Outbreak(outbreak), input, watch).await
    }

    /// Acts as a well-behaved detector: it retries for as long as the host is busy or unavailable,
    /// and never resends a detection that was accepted.
    pub async fn report(&self, host: HostId, purpose: Purpose, input: &Input) {
        while self.state.lock().correct(host) {
            let wait = match self.detect(host, purpose, input).await {
                Reply::Busy { retry_after_s } => {
                    Duration::from_secs(retry_after_s.unwrap_or(1).min(5))
                }
                Reply::CatchingUp | Reply::Refused => Duration::ZERO,
                _ => return,
            };
            tokio::time::sleep(wait.max(Duration::from_millis(50))).await;
            if self.state.lock().finished {
                return;
            }
        }
    }

    /// Probes a sample of guards from outside, to check the times that the hosts report themselves.
    pub async fn probe(self: Arc<Self>, outbreak: u32, over: Duration) {
        self.tasks.spawn(self.clone().watch_stragglers(outbreak));
        let arming = self.tasks.spawn(self.clone().watch_servers(outbreak));
        let exploit = &self.plan.exploits[outbreak as usize];
        let deadline = self.now() + micros(over) + 2 * SECOND;
        let rng = &mut self.local_rng("probes", outbreak as usize);
        // A probe reports nothing, so use a variant that the first reporter's signatures block.
        let seen = exploit.seen(0);
        let (purpose, variant) = match exploit.unseen(0).filter(|it| it.needs == seen.needs) {
            Some(unseen) => (Purpose::Unseen(outbreak), unseen),
            None => (Purpose::Outbreak(outbreak), seen),
        };
        // A probe costs a replay, and a machine that is late would get more. So a machine that has no share of the
        // sample has one host probed, and only once that enforces. Replays of a real server would also take the
        // detector's cores, and warm the witnesses' sandboxes.
        let share = self.share(PROBED_DURING, outbreak);
        let awaits_immunity = share == 0 || self.plan.is_real(outbreak);
        sweep(self.sample(share.max(1), RunState::healthy, rng), async |host| {
            while variant.suits_guards && self.now() < deadline && self.state.lock().healthy(host) {
                tokio::time::sleep(PROBE_EVERY).await;
                if awaits_immunity && !self.is_immune(host, outbreak) {
                    continue;
                }
                if let Reply::Block { .. } =
                    self.check_without_report(host, purpose, &variant).await
                {
                    break;
                }
            }
        })
        .await;
        self.sleep_until(deadline).await;
        let mut hosts =
            self.sample(self.share(PROBED_AFTER, outbreak).max(1), RunState::correct, rng);
        if self.plan.is_real(outbreak) {
            // A variant that came before the signature could be reported, and so overtake a slow detector.
            _ = arming.await;
            // Each guard would start a sandbox during the next outbreak, so those wait for the last sweep.
            hosts = self.servers.hosts(&exploit.service);
            hosts.retain(|&host| self.is_immune(host, outbreak));
        }
        sweep(hosts, |host| self.test_host(host, outbreak, host, true)).await;
        if self.outside_faults {
            // Read the hosts' times now, because a power cut may erase them without warning.
            sweep(self.local(RunState::answers), |host| self.read(host, Depth::Needed)).await;
        }
    }

    /// Sends a host one unseen variant of an outbreak, and one legitimate request for its service. They go
    /// to its real server if it has one and `to_server` is set, and otherwise to its guard.
    pub async fn test_host(&self, host: HostId, outbreak: u32, number: u32, to_server: bool) {
        let exploit = &self.plan.exploits[outbreak as usize];
        let to_server = to_server && self.servers.is_running(&exploit.service, host);
        let variant = exploit.unseen(number.into()).filter(|it| it.suits_guards || to_server);
        let variant = variant.map(|input| (Purpose::Unseen(outbreak), input));
        let legit = self.inputs.legit(&exploit.service, number as usize);
        for (purpose, input) in
            variant.into_iter().chain(legit.map(|input| (Purpose::Legit, input)))
        {
            if !self.state.lock().correct(host) {
                return;
            } else if to_server {
                self.check(host, purpose, &input).await;
            } else {
                self.check_at_guard(host, purpose, &input).await;
            }
        }
    }

    /// This machine's share of a fleet-wide sample of `count` hosts.
    fn share(&self, count: usize, outbreak: u32) -> usize {
        let layout = &self.fleet.layout;
        share(count, layout.machines() as usize, (layout.place + outbreak) as usize)
    }

    fn sample(
        &self,
        count: usize,
        fit: fn(&RunState, HostId) -> bool,
        rng: &mut StdRng,
    ) -> Vec<HostId> {
        self.local(fit).sample(rng, count).copied().collect()
    }

    fn local_rng(&self, purpose: &str, number: usize) -> StdRng {
        self.scenario.rng(&format!("{purpose} at {}", self.fleet.layout.place), number as u64)
    }

    /// Simulates a scanning worm: each infected host attacks hosts at random, ln 2 times in each
    /// `doubling`. Every machine sends the attacks that fall on its own hosts.
    pub async fn worm(self: Arc<Self>, step: usize, worm: event::Worm) {
        let (local, detectors) = (self.fleet.layout.local(), self.scenario.detectors(step));
        let share = local.len() as f64 / f64::from(self.scenario.hosts);
        let each = std::f64::consts::LN_2 / worm.doubling.as_secs_f64() * share;
        let rate =
            |state: &RunState| each * f64::from(state.infected.get(&step).copied().unwrap_or(0));
        let arrival = |rng: &mut StdRng| {
            let (host, variant) = (rng.random_range(local.clone()), rng.random());
            let fit = |state: &RunState| state.answers(host) && !state.has(host, Harm::Infected);
            let detects = detectors.contains(&host);
            fit(&self.state.lock()).then(|| self.clone().attack_host(step, host, variant, detects))
        };
        self.arrivals(step, self.local_rng("worm", step), rate, arrival).await;
    }

    async fn attack_host(self: Arc<Self>, step: usize, host: HostId, variant: u64, detects: bool) {
        let outbreak = self.plan.outbreaks[step].start;
        let input = self.plan.exploits[outbreak as usize].seen(variant);
        if detects && self.is_caught_by_server(host, outbreak, &input).await {
            return;
        }
        if !self.check(host, Purpose::Outbreak(outbreak), &input).await.may_pass() {
            return;
        }
        if detects {
            return self.report(host, Purpose::Outbreak(outbreak), &input).await;
        }
        self.state.lock().infect(step, &[host]);
        let (cause, kind) = (Cause::Step(step), FaultKind::Infected);
        self.record(Record::Fault { cause, kind, hosts: vec![host] });
    }

    /// A detector's server drops an attack and reports it, with no help from the lab.
    async fn is_caught_by_server(
        self: &Arc<Self>,
        host: HostId,
        outbreak: u32,
        input: &Input,
    ) -> bool {
        let call = self.send_to_detector(host, outbreak, input).await;
        let Some((sent, call)) = call.filter(|it| !it.1.reply.may_pass()) else { return false };
        let call = Call { reply: Reply::Reported, ..call };
        self.record_at(sent, Record::Detection { call, needs: input.needs.clone() });
        true
    }

    /// Every machine draws the whole fleet's requests, and sends those for its own hosts.
    pub async fn traffic(self: Arc<Self>, step: usize, traffic: event::Traffic) {
        let mut rng = self.scenario.rng("traffic", step as u64);
        let mut by_popularity: Vec<_> = (0..self.scenario.hosts).collect();
        by_popularity.shuffle(&mut rng);
        let zipf = |count: usize| Zipf::new(count as f64, traffic.skew.unwrap_or(1.0));
        let files = zipf(self.inputs.legit_count(&traffic.service));
        let (Ok(hosts), Ok(files)) = (zipf(by_popularity.len()), files) else { return };
        let detectors = self.scenario.all_detectors();
        if traffic.each_server {
            let servers = self.servers.hosts(&traffic.service);
            let arrival = |rng: &mut StdRng| {
                let (host, file) = (*servers.choose(rng)?, files.sample(rng));
                // A queue for a slow server would hold up the next attack on it.
                let is_free = self.servers.is_free(&traffic.service, host);
                (is_free && self.state.lock().answers(host)).then_some(())?;
                let input = self.inputs.legit(&traffic.service, file as usize - 1)?;
                Some(self.clone().serve(host, input, detectors.contains(&host)))
            };
            let rate = |_: &_| traffic.rate * servers.len() as f64;
            return self.arrivals(step, self.local_rng("traffic", step), rate, arrival).await;
        }
        let arrival = |rng: &mut StdRng| {
            let (host, file) = (by_popularity[hosts.sample(rng) as usize - 1], files.sample(rng));
            let fit = self.fleet.layout.local().contains(&host) && self.state.lock().answers(host);
            let input = fit.then(|| self.inputs.legit(&traffic.service, file as usize - 1))??;
            Some(self.clone().serve(host, input, detectors.contains(&host)))
        };
        self.arrivals(step, rng, |_| traffic.rate, arrival).await;
    }

    /// Sends one legitimate request. On a detector host, a request that the guard allows is also
    /// submitted as a detection, to check that it never yields a signature.
    async fn serve(self: Arc<Self>, host: HostId, input: Input, detects: bool) {
        if self.check(host, Purpose::Legit, &input).await.may_pass() && detects {
            self.detect(host, Purpose::Legit, &input).await;
        }
    }

    /// Runs a Poisson process for as long as `step` is active. `rate` is per second, and may
    /// change.
    async fn arrivals<F: Future<Output = ()> + Send + 'static>(
        &self,
        step: usize,
        mut rng: StdRng,
        rate: impl Fn(&RunState) -> f64,
        arrival: impl Fn(&mut StdRng) -> Option<F>,
    ) {
        let in_flight = Arc::new(Semaphore::new(IN_FLIGHT_MAX));
        let (mut then, mut due) = (self.now(), -rng.sample::<f64, _>(Exp1));
        let active = || self.state.lock().active.contains(&step);
        let rate_now = || {
            let state = self.state.lock();
            if state.backlog.is_some() { 0.0 } else { rate(&state) }
        };
        while active() {
            tokio::time::sleep(TICK).await;
            let elapsed = (self.now() - std::mem::replace(&mut then, self.now())) as f64 / 1e6;
            due += rate_now() * elapsed;
            while due >= 0.0 && active() {
                due -= rng.sample::<f64, _>(Exp1);
                let Some(request) = arrival(&mut rng) else { continue };
                let permit = in_flight.clone().acquire_owned().await;
                self.tasks.spawn(async move {
                    request.await;
                    drop(permit);
                });
            }
        }
    }
}

/// Spreads `count` evenly over the `machines`, and gives the share of the one whose turn this is.
fn share(count: usize, machines: usize, turn: usize) -> usize {
    count * (turn + 1) / machines - count * turn / machines
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_machines_shares_add_up_to_the_sample_in_every_outbreak() {
        for (machines, outbreak) in [(1, 0), (3, 5), (60, 7), (240, 149)] {
            let shares =
                (0..machines).map(|place| share(PROBED_DURING, machines, place + outbreak));
            assert_eq!(shares.sum::<usize>(), PROBED_DURING);
        }
    }
}
