//! Puts on record how each outbreak's signature reached this machine's slowest hosts.
//!
//! This explains a late host and never excuses it: the judge takes its times from elsewhere.

use std::collections::BTreeMap;
use std::sync::Arc;

use cordon_board::Arrival;

use super::stage::Stage;
use super::world::World;
use crate::history::{Delivery, HostId, Micros, Record, SECOND};
use crate::judge::{IMMUNE_WITHIN, SLOWEST_LISTED};

/// Outbreaks that begin this close together share one reading of the scheduler's statistics.
const WAITS_REUSED_FOR: Micros = SECOND / 10;

/// How long each healthy host had waited for a core, if that could be read.
type Waits = Arc<BTreeMap<HostId, Option<u64>>>;

/// What this machine saw at the start and at the deadline of each outbreak.
#[derive(Default)]
pub struct Stragglers {
    newest_waits: Option<(Micros, Waits)>,
    outbreaks: BTreeMap<u32, Watched>,
}

struct Watched {
    start: Micros,
    waits: Waits,
    /// In ascending order.
    healthy_at_deadline: Vec<HostId>,
}

impl Stage {
    /// Call it as the outbreak begins. It returns at the outbreak's deadline.
    pub async fn watch_stragglers(self: Arc<Self>, outbreak: u32) {
        let start = self.now();
        let waits = tokio::task::block_in_place(|| self.core_waits(start));
        self.sleep_until(start + IMMUNE_WITHIN).await;
        let watched = Watched { start, waits, healthy_at_deadline: self.local(World::healthy) };
        self.stragglers.lock().outbreaks.insert(outbreak, watched);
    }

    fn core_waits(&self, now: Micros) -> Waits {
        let newest = &mut self.stragglers.lock().newest_waits;
        newest.take_if(|(read_at, _)| now - *read_at > WAITS_REUSED_FOR);
        let read = || {
            let hosts = self.local(World::healthy).into_iter();
            let waits = hosts.map(|host| (host, self.fleet.processes.core_wait_us(host)));
            (now, Arc::new(waits.collect()))
        };
        newest.get_or_insert_with(read).1.clone()
    }

    /// Records every host that was late, and enough others to include the slowest healthy ones.
    pub fn record_stragglers(&self) {
        let time = |wall_us: u64| self.link.recorder.clock.at(wall_us as i64);
        for (&outbreak, watched) in &self.stragglers.lock().outbreaks {
            let mut wanted = SLOWEST_LISTED;
            for (host, arrival) in self.slowest_first(outbreak, watched.waits.keys().copied()) {
                let enforced = time(arrival.enforced_us);
                if wanted == 0 && enforced <= watched.start + IMMUNE_WITHIN - WAITS_REUSED_FOR {
                    break;
                }
                if watched.healthy_at_deadline.binary_search(&host).is_ok() {
                    wanted = wanted.saturating_sub(1);
                }
                let waits = arrival.core_wait_us.zip(watched.waits[&host]);
                let delivery = Delivery {
                    outbreak,
                    host,
                    received: arrival.packet.map(|packet| time(packet.received_us)),
                    read: arrival.packet.map(|packet| time(packet.read_us)),
                    core_wait_us: waits.and_then(|(then, before)| then.checked_sub(before)),
                };
                self.record_at(enforced, Record::Delivery(delivery));
            }
        }
    }

    /// How the last of the outbreak's signatures arrived at each of `hosts`.
    fn slowest_first(
        &self,
        outbreak: u32,
        hosts: impl Iterator<Item = HostId>,
    ) -> Vec<(HostId, Arrival)> {
        let strain = &self.plan.strains[outbreak as usize];
        let columns: Vec<_> = strain.signatures().filter_map(|it| self.column(&it)).collect();
        let last = |host| {
            let arrivals = columns.iter().filter_map(|&column| self.arrivals.get(host, column));
            Some((host, arrivals.max_by_key(|arrival| arrival.enforced_us)?))
        };
        let mut arrivals: Vec<_> = hosts.filter_map(last).collect();
        arrivals.sort_by_key(|(_, arrival)| std::cmp::Reverse(arrival.enforced_us));
        arrivals
    }
}
