//! Records when this machine's real servers were armed against an outbreak, and when a detector's
//! report reached its agent.
//!
//! The agents note these times themselves, so the lab need not ask often.

use std::sync::Arc;
use std::time::Duration;

use super::clock::micros;
use super::machine::Machine;
use super::reader::sweep;
use crate::history::{HostId, Micros, Record};

const GLANCE_EVERY: Duration = Duration::from_millis(100);

impl Machine {
    /// Whether `host` enforces all of these bugs' signatures. It costs the host nothing.
    pub fn enforces(&self, host: HostId, service: &str, bugs: &[String]) -> bool {
        bugs.iter().all(|bug| {
            let column = hex::decode(bug).ok().and_then(|bug| self.arrivals.column(service, &bug));
            column.is_some_and(|column| self.arrivals.get(host, column).is_some())
        })
    }

    /// Whether `host` enforces what some reporter's input needs.
    pub fn is_immune(&self, host: HostId, outbreak: u32) -> bool {
        let exploit = &self.plan.exploits[outbreak as usize];
        exploit.bugs.chunks(1).any(|bug| self.enforces(host, &exploit.service, bug))
    }

    /// Returns once `done` holds, or the scenario has been over for its `patience`.
    async fn patiently<F: Future<Output = bool>>(&self, done: impl Fn() -> F) -> bool {
        let mut give_up = Micros::MAX;
        while !done().await {
            if self.state.lock().finished {
                give_up = give_up.min(self.now() + micros(self.scenario.patience));
            }
            if self.now() > give_up {
                return false;
            }
            tokio::time::sleep(GLANCE_EVERY).await;
        }
        true
    }

    pub async fn watch_servers(self: Arc<Self>, outbreak: u32) {
        let (machine, service) = (&*self, &self.plan.exploits[outbreak as usize].service);
        let watch = move |host| async move {
            let is_gone = move || {
                !machine.servers.is_running(service, host) || !machine.state.lock().correct(host)
            };
            let done = move || async move {
                is_gone() || machine.note_armed(host, outbreak).await.is_some()
            };
            if !machine.patiently(done).await {
                machine.record(Record::Unarmed { outbreak, host });
            }
        };
        sweep(self.servers.hosts(service), watch).await;
    }

    async fn note_armed(&self, host: HostId, outbreak: u32) -> Option<()> {
        self.is_immune(host, outbreak).then_some(())?;
        // Asking at once would take time from the machine's other hosts, which may still be at work.
        tokio::time::sleep(GLANCE_EVERY).await;
        let service = &self.plan.exploits[outbreak as usize].service;
        let enforced = self.fleet.api.enforced(host, service).await?;
        let servers = self.fleet.api.status(host).await?.servers;
        let server = servers.into_iter().find(|it| it.service == *service)?;
        (server.signatures >= enforced).then_some(())?;
        let armed =
            server.armed_at_us.map_or_else(|| self.now(), |it| self.link.recorder.clock.at(it));
        self.record_at(armed, Record::Armed { outbreak, host });
        Some(())
    }

    /// Waits for a detector's first report after the wall time `since_us`. An agent shows only its server's
    /// latest, and one attack can cause several, so this cannot wait until the work is done.
    pub async fn watch_detector(&self, host: HostId, outbreak: u32, since_us: i64) {
        let service = &self.plan.exploits[outbreak as usize].service;
        let report = || async {
            let servers = self.fleet.api.status(host).await?.servers;
            let server = servers.into_iter().find(|it| it.service == *service)?;
            let times = [server.reported_at_us?, server.recorded_at_us?];
            [since_us, times[0], times[1]].is_sorted().then_some(times)
        };
        // It looks less and less often, since the search has begun or is waiting for another.
        for pause_ms in (0..10).map(|step| 4 << step) {
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            if let Some(times) = report().await {
                let [reported, recorded] = times.map(|it| self.link.recorder.clock.at(it));
                return self.record_at(reported, Record::Report { outbreak, host, recorded });
            }
        }
    }
}
