//! The end of a run on one machine: the last reading of every host, and the last tests of the
//! guards.

use std::time::Duration;

use cordon_control_block::{CUTS_MAX, Role};
use futures_util::{StreamExt, stream};
use nix::sys::signal::Signal;

use super::clock::micros;
use super::machine::Machine;
use super::meter::Meter;
use super::reader::{Depth, SWEEP_WIDTH, sweep};
use super::state::RunState;
use crate::history::{HostId, Record};

/// The last sweep sends at least this many variants and legitimate requests, however small the
/// fleet.
const LAST_TESTS_MIN: usize = 1000;
/// Over the whole fleet, real servers then get at least this many variants of each outbreak.
const LAST_TESTS_OF_SERVERS: usize = 24;
/// A machine that has not read its hosts in this time may be left out before it has.
const SLOW_TO_READ: Duration = Duration::from_secs(20);

impl Machine {
    /// The outbreaks of the steps that have started.
    pub fn released(&self) -> Vec<u32> {
        self.state
            .lock()
            .started
            .iter()
            .flat_map(|step| self.plan.outbreaks[*step].clone())
            .collect()
    }

    /// Stops the floods, reads every host, tests every correct host's guard, and records the costs.
    pub async fn finish(&self, meter: &Meter) {
        meter.stop();
        let flooders = self
            .control_block
            .liars()
            .filter(|(_, role)| matches!(role, Role::Junk(_) | Role::Straddler { .. }));
        self.control_block
            .set_roles(flooders.map(|(host, _)| (host, Role::Honest)).collect::<Vec<_>>());
        self.tasks.close();
        // Place 0 may not wait for a slow machine, so such a one first sends what it can tell without asking its hosts.
        let mut reading = std::pin::pin!(self.read_all());
        let hosts = match tokio::time::timeout(SLOW_TO_READ, &mut reading).await {
            Ok(hosts) => hosts,
            Err(_) => {
                self.record_stragglers();
                reading.await
            }
        };
        self.record_stragglers();
        self.say("its hosts have been read");
        self.test_guards(&hosts).await;
        self.test_servers().await;
        self.record_late_stops().await;
        self.say("its guards have been tested");
        meter.report().await;
        self.lift_faults();
        self.say("it has finished");
        self.record(Record::Finished {});
    }

    /// Reads every host that answers, once the run's tasks have ended. Returns the correct ones.
    async fn read_all(&self) -> Vec<HostId> {
        self.tasks.wait().await;
        let (hosts, give_up) =
            (self.local(RunState::correct), self.now() + micros(self.scenario.patience));
        let height = self.state.lock().view.height;
        let behind = async |host| {
            let status = self.fleet.api.status(host).await;
            status.is_none_or(|status| {
                !status.ready || status.height < height || status.unordered > 0
            })
        };
        sweep(hosts.clone(), async |host| {
            while self.now() < give_up && self.state.lock().healthy(host) && behind(host).await {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            self.read(host, Depth::Last).await;
        })
        .await;
        let incorrect = self.local(|state, host| state.answers(host) && !state.correct(host));
        sweep(incorrect, |host| self.read(host, Depth::Needed)).await;
        hosts
    }

    /// Tests the guards, cycling through the hosts, the outbreaks and their variants.
    async fn test_guards(&self, hosts: &[HostId]) {
        let (outbreaks, layout) = (self.released(), &self.fleet.layout);
        if outbreaks.is_empty() || hosts.is_empty() {
            return;
        }
        let tests = hosts.len().max(LAST_TESTS_MIN / layout.machines() as usize) as u32;
        // A host gets one test at a time, so that the lab makes no queue of its own there.
        let test = async |position: u32| {
            for turn in (position..tests).step_by(hosts.len()) {
                let variant = turn / outbreaks.len() as u32 * layout.machines() + layout.place;
                let outbreak = outbreaks[turn as usize % outbreaks.len()];
                // The servers of an outbreak that attacked a detector take few attacks a second, and have a sweep of their own.
                let to_server = !self.plan.is_real(outbreak);
                self.test_host(hosts[position as usize], outbreak, variant, to_server).await;
            }
        };
        // Each guard may have to start a real server's sandbox, and must not be made late by the others.
        let is_real = outbreaks.iter().any(|&it| self.plan.is_real(it));
        let width = if is_real { crate::cores().min(SWEEP_WIDTH) } else { SWEEP_WIDTH };
        stream::iter(0..hosts.len() as u32).for_each_concurrent(width, test).await;
    }

    /// Sends real servers further variants of each outbreak that began at one.
    async fn test_servers(&self) {
        let layout = &self.fleet.layout;
        let test = |outbreak: u32| async move {
            let hosts = self.servers.hosts(&self.plan.exploits[outbreak as usize].service);
            let share =
                (LAST_TESTS_OF_SERVERS * layout.local().len()).div_ceil(layout.hosts as usize);
            let test = async |position: u32| {
                for turn in (position..share as u32).step_by(hosts.len()) {
                    let variant = turn * layout.machines() + layout.place;
                    self.test_host(hosts[position as usize], outbreak, variant, true).await;
                }
            };
            sweep((0..hosts.len() as u32).collect(), test).await;
        };
        sweep(self.released().into_iter().filter(|&it| self.plan.is_real(it)).collect(), test)
            .await;
    }

    /// Lifts every fault but crashes, so that the audit that follows fails only for what is in the
    /// log.
    fn lift_faults(&self) {
        self.set_network_conditions(false);
        (0..CUTS_MAX).for_each(|cut| self.control_block.heal(cut));
        self.control_block.set_roles(
            self.control_block.liars().map(|(host, _)| (host, Role::Honest)).collect::<Vec<_>>(),
        );
        self.fleet.processes.signal(&self.local(|_, _| true), Signal::SIGCONT);
    }
}
