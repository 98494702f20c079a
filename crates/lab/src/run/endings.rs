//! How faults end, and how the run does.

use std::sync::Arc;
use std::time::Duration;

use cordon_board::{CUTS_MAX, Role};
use nix::sys::signal::Signal;

use super::meter::Meter;
use super::reader::{Depth, sweep};
use super::stage::Stage;
use super::world::World;
use crate::history::{Cause, HostId, Micros, Record, SECOND};
use crate::judge::CATCH_UP_WITHIN;

/// After the end, a host that is late gets this long, so that the result can say how late.
const GRACE: Micros = CATCH_UP_WITHIN + SECOND;

/// The last sweep tries at least this many variants and legitimate requests, however few hosts.
const LAST_TESTS_MIN: usize = 1000;

impl Stage {
    /// Records the end of a fault on this machine's share of `hosts`. Returns when that was, and
    /// the log's height then.
    pub fn healed(&self, cause: Cause, hosts: &[HostId]) -> (Micros, u64) {
        let (now, height) = (self.now(), self.world.lock().view.height);
        let hosts = self.fleet.layout.only_local(hosts);
        if !hosts.is_empty() {
            self.record_at(now, Record::Healed { cause, hosts, height });
        }
        (now, height)
    }

    /// Takes back hosts that were away, and times their catching up.
    pub fn welcome(self: &Arc<Self>, cause: Cause, hosts: &[HostId]) {
        let (back, height) = self.healed(cause, hosts);
        let hosts = self.fleet.layout.only_local(hosts);
        for &host in &hosts {
            self.tasks.spawn(self.clone().await_catch_up(host, back, height, hosts.len()));
        }
    }

    /// Asks now and then whether the host is current, then takes the exact moment from the host.
    /// The more hosts came back together, the less often each is asked.
    pub async fn await_catch_up(
        self: Arc<Self>,
        host: HostId,
        back: Micros,
        height: u64,
        crowd: usize,
    ) {
        let (api, clock) = (&self.fleet.api, &self.link.recorder.clock);
        let pause = Duration::from_micros(20_000 + 250 * crowd as u64);
        let mut give_up = Micros::MAX;
        tokio::time::sleep(pause.mul_f64(f64::from(host % 64) / 64.0)).await;
        let status = loop {
            if self.world.lock().finished {
                give_up = give_up.min(self.now() + GRACE);
            }
            if !self.world.lock().healthy(host) || self.now() > give_up {
                return;
            }
            match api.status(host).await {
                Some(status) if status.ready && status.height >= height => break status,
                _ => tokio::time::sleep(pause).await,
            }
        };
        let (seen, ready) = (self.now(), status.ready_at_us.map(|wall| clock.at(wall)));
        let enforced = match height {
            0 => Some(back),
            _ => api
                .log(host, height)
                .await
                .and_then(|page| page.first()?.enforced_at_us)
                .map(|wall| clock.at(wall)),
        };
        let at =
            ready.zip(enforced).map_or(seen, |(ready, enforced)| ready.max(enforced).min(seen));
        self.record_at(at.max(back), Record::CaughtUp { host });
        self.read(host, Depth::News).await;
        if let Some(&outbreak) = self.released().last() {
            self.test(host, outbreak, host).await;
        }
    }

    /// The outbreaks of the steps that have started.
    fn released(&self) -> Vec<u32> {
        self.world
            .lock()
            .started
            .iter()
            .flat_map(|step| self.plan.outbreaks[*step].clone())
            .collect()
    }

    /// Reads every correct host, tries every guard, and weighs everything.
    pub async fn finish(&self, meter: &Meter) {
        meter.stop();
        let flooders = self
            .board
            .liars()
            .filter(|(_, role)| matches!(role, Role::Junk(_) | Role::Straddler { .. }));
        self.board.cast(flooders.map(|(host, _)| (host, Role::Honest)).collect::<Vec<_>>());
        self.tasks.close();
        self.tasks.wait().await;
        let (hosts, give_up) = (self.local(World::correct), self.now() + GRACE);
        let height = self.world.lock().view.height;
        let behind = async |host| {
            let status = self.fleet.api.status(host).await;
            status.is_none_or(|status| !status.ready || status.height < height)
        };
        sweep(hosts.clone(), async |host| {
            while self.now() < give_up && self.world.lock().healthy(host) && behind(host).await {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            self.read(host, Depth::Last).await;
        })
        .await;
        let incorrect = self.local(|world, host| world.answers(host) && !world.correct(host));
        sweep(incorrect, |host| self.read(host, Depth::News)).await;
        self.test_guards(&hosts).await;
        self.record_stragglers();
        meter.report().await;
        self.lift_faults();
        self.record(Record::Finished {});
    }

    /// Goes round the hosts, the outbreaks and their variants together.
    async fn test_guards(&self, hosts: &[HostId]) {
        let (outbreaks, layout) = (self.released(), &self.fleet.layout);
        if outbreaks.is_empty() || hosts.is_empty() {
            return;
        }
        let tests = hosts.len().max(LAST_TESTS_MIN / layout.machines() as usize) as u32;
        let test = |turn: u32| {
            let host = hosts[turn as usize % hosts.len()];
            let variant = turn / outbreaks.len() as u32 * layout.machines() + layout.place;
            self.test(host, outbreaks[turn as usize % outbreaks.len()], variant)
        };
        sweep((0..tests).collect(), test).await;
    }

    /// The run has been recorded. The audit that follows should fail only for what is in the log.
    fn lift_faults(&self) {
        self.set_weather(false);
        (0..CUTS_MAX).for_each(|cut| self.board.heal(cut));
        self.board
            .cast(self.board.liars().map(|(host, _)| (host, Role::Honest)).collect::<Vec<_>>());
        self.fleet.processes.signal(&self.local(|_, _| true), Signal::SIGCONT);
    }
}
