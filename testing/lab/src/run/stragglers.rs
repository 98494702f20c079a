//! Records how each outbreak's signature reached this machine's slowest hosts.
//!
//! These records explain why a host was late, and never excuse it: the checker takes its times from
//! the readings of the hosts' logs.

use std::cmp::Reverse;
use std::sync::Arc;

use super::machine::Machine;
use super::state::RunState;
use super::straggler_notes::{StragglerNotes, Waits, Watched};
use crate::checker::{IMMUNE_WITHIN, LATE_LISTED_MAX, SLOWEST_LISTED};
use crate::history::{Delivery, HostId, Micros, Record, SECOND, WantedId};

/// Outbreaks that begin this close together share one reading of the scheduler's statistics.
const WAITS_REUSED_FOR: Micros = SECOND / 10;
/// So do those within this many times what the reading took.
const READING_ONE_IN: Micros = 50;

impl Machine {
    /// Notes which hosts stay healthy through an outbreak, and how long each had waited for a core
    /// at its start. Call it as the outbreak begins. It returns at the outbreak's deadline.
    pub async fn watch_stragglers(self: Arc<Self>, outbreak: u32) {
        let (start, healthy) = (self.now(), self.local(RunState::healthy));
        let times_harmed = || -> Vec<_> {
            let state = self.state.lock();
            healthy.iter().map(|&host| state.times_harmed[host as usize]).collect()
        };
        let before = times_harmed();
        let waits = crate::blocking(|| self.core_waits(start)).await;
        self.sleep_until(start + IMMUNE_WITHIN).await;
        let spared = before.into_iter().zip(times_harmed()).map(|(before, now)| before == now);
        let hosts = healthy.iter().copied().zip(spared).collect();
        self.stragglers.lock().outbreaks.insert(outbreak, Watched { start, waits, hosts });
    }

    fn core_waits(&self, now: Micros) -> Waits {
        let newest = &mut self.stragglers.lock().newest_waits;
        newest.take_if(|(stale_at, _)| now > *stale_at);
        let read = || {
            let hosts = self.fleet.layout.local();
            let waits = hosts.filter_map(|it| Some((it, self.fleet.processes.core_wait_us(it)?)));
            let waits = Arc::new(waits.collect());
            (now + WAITS_REUSED_FOR.max((self.now() - now) * READING_ONE_IN), waits)
        };
        newest.get_or_insert_with(read).1.clone()
    }

    /// Records the latest of the hosts that were late, and enough others to include the slowest healthy ones.
    /// A host that has not been read has the time that it left in the table of arrivals.
    pub fn record_stragglers(&self) {
        let StragglerNotes { outbreaks, enforced, .. } = &*self.stragglers.lock();
        let arrived = |host, id: WantedId| {
            let arrival = self.arrivals.get(host, self.column(&self.plan.wanted[id])?)?;
            Some(self.link.recorder.clock.at(arrival.enforced_us as i64))
        };
        for (&outbreak, watched) in outbreaks {
            let service = &self.plan.exploits[outbreak as usize].service;
            let signatures = self.plan.exploits[outbreak as usize].signatures();
            let ids: Vec<_> = signatures.filter_map(|it| self.plan.wanted_id(&it)).collect();
            let last_enforced = |&(host, spared): &(HostId, bool)| {
                let time = |id| enforced.get(&(host, id)).copied().or_else(|| arrived(host, id));
                let times = ids.iter().filter_map(|&id| Some((time(id)?, id)));
                times.max().map(|(at, id)| (at, id, host, spared))
            };
            let mut hosts: Vec<_> = watched.hosts.iter().filter_map(last_enforced).collect();
            hosts.sort_by_key(|(at, ..)| Reverse(*at));
            let is_unread = |host: &HostId| !self.recorded.has_last_reading(*host);
            let unread = self.fleet.layout.local().filter(is_unread).filter_map(|host| {
                let times = ids.iter().map(|&id| arrived(host, id));
                Some((host, times.collect::<Option<Vec<_>>>()?.into_iter().max()?))
            });
            if let enforced @ [_, ..] = &Vec::from_iter(unread)[..] {
                self.record(Record::Unread { outbreak, enforced: enforced.into() });
            }
            // The checker's clock starts at the first detection, which may be a little before `start`.
            let (mut wanted, late) = (SLOWEST_LISTED, watched.start + IMMUNE_WITHIN - SECOND / 10);
            for (rank, (at, id, host, spared)) in hosts.into_iter().enumerate() {
                let is_listed = wanted > 0 || (at > late && rank < LATE_LISTED_MAX);
                // A host with a real server may be the last, by the time that it takes to arm it.
                if !is_listed && !self.servers.has(service, host) {
                    continue;
                }
                wanted = wanted.saturating_sub(spared.into());
                if let Some(delivery) = self.delivery(outbreak, &watched.waits, host, id) {
                    self.record_at(at, Record::Delivery(delivery));
                }
            }
        }
    }

    fn delivery(
        &self,
        outbreak: u32,
        waits: &Waits,
        host: HostId,
        id: WantedId,
    ) -> Option<Delivery> {
        let time = |wall_us: u64| self.link.recorder.clock.at(wall_us as i64);
        let arrival = self.arrivals.get(host, self.column(&self.plan.wanted[id])?)?;
        let waits = arrival.core_wait_us.zip(waits.get(&host));
        Some(Delivery {
            outbreak,
            host,
            received: arrival.packet.map(|packet| time(packet.received_us)),
            read: arrival.packet.map(|packet| time(packet.read_us)),
            core_wait_us: waits.and_then(|(then, before)| then.checked_sub(*before)),
        })
    }
}
