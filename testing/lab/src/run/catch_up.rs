//! Records the end of faults, and times how long the returning hosts take to catch up.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use super::clock::micros;
use super::machine::Machine;
use super::reader::Depth;
use crate::api::Status;
use crate::history::{Cause, HostId, Micros, Record, Signature};

const POLL_PAUSE_MAX: Duration = Duration::from_millis(250);

/// The moment at which a fault ended, and what the lab then knew the fleet to enforce.
#[derive(Clone)]
pub struct Healing {
    at: Micros,
    height: u64,
    /// Confirmed, and not in the log up to that height.
    unordered: Arc<[Signature]>,
}

impl Machine {
    /// Records the end of a fault on this machine's share of `hosts`.
    pub fn healed(&self, cause: Cause, hosts: &[HostId]) -> Healing {
        let healing = {
            let state = self.state.lock();
            let (height, unordered) = (state.view.height, state.unordered.clone());
            Healing { at: self.now(), height, unordered }
        };
        let hosts = self.fleet.layout.only_local(hosts);
        if !hosts.is_empty() {
            self.record_at(healing.at, Record::Healed { cause, hosts, height: healing.height });
        }
        healing
    }

    /// Records the end of a fault, and starts timing each of its local hosts.
    pub fn begin_catch_up(self: &Arc<Self>, cause: Cause, hosts: &[HostId]) {
        let healing = self.healed(cause, hosts);
        let hosts = self.fleet.layout.only_local(hosts);
        for &host in &hosts {
            self.tasks.spawn(self.clone().await_catch_up(host, healing.clone(), hosts.len()));
        }
    }

    /// Polls a host until it has caught up, and then tests its guard. `crowd` is the number of
    /// hosts that came back together: the more there are, the less often each is polled. So is one that is slow,
    /// since its time is the one that it reports, and polls would only make it slower.
    pub async fn await_catch_up(self: Arc<Self>, host: HostId, healing: Healing, crowd: usize) {
        let mut pause = Duration::from_micros(20_000 + 250 * crowd as u64);
        let mut give_up = Micros::MAX;
        tokio::time::sleep(pause.mul_f64(f64::from(host % 64) / 64.0)).await;
        let at = loop {
            if self.state.lock().finished {
                give_up = give_up.min(self.now() + micros(self.scenario.patience));
            }
            if !self.state.lock().healthy(host) || self.now() > give_up {
                return;
            }
            match self.caught_up_at(host, &healing).await {
                Some(at) => break at,
                None => tokio::time::sleep(pause).await,
            }
            pause = pause.max(POLL_PAUSE_MAX.min(2 * pause));
        };
        self.record_at(at.max(healing.at), Record::CaughtUp { host });
        self.read(host, Depth::Needed).await;
        if let Some(&outbreak) = self.released().last() {
            self.test_host(host, outbreak, host, true).await;
        }
    }

    /// If the host has caught up, the moment at which it did, from the times that the host reports.
    async fn caught_up_at(&self, host: HostId, healing: &Healing) -> Option<Micros> {
        let api = &self.fleet.api;
        let (status, unordered) = api.status_and_unordered(host).await?;
        let Status { ready, height, ready_at_us, .. } = status;
        (ready && height >= healing.height).then_some(())?;
        let seen = self.now();
        let mut enforced: HashMap<_, _> =
            unordered.into_iter().map(|it| (it.signature, it.enforced_at_us)).collect();
        let mut times = vec![ready_at_us];
        let last = if healing.unordered.is_empty() { healing.height } else { height };
        let mut from = healing.height.max(1);
        while from <= last {
            let page = api.log(host, from).await.filter(|page| !page.is_empty())?;
            from += page.len() as u64;
            for item in page {
                times.extend((item.entry.index == healing.height).then_some(item.logged_at_us));
                enforced.extend(item.entry.to_signature().map(|it| (it, item.enforced_at_us)));
            }
        }
        for signature in healing.unordered.iter() {
            times.push(*enforced.get(signature)?);
        }
        let clock = &self.link.recorder.clock;
        times.into_iter().map(|wall| wall.map_or(seen, |wall| clock.at(wall).min(seen))).max()
    }
}
