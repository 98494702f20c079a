//! Reads hosts' logs, and their confirmed but unordered signatures, into the history.
//!
//! Polling 10,000 hosts during an outbreak would cost more than the outbreak. Instead each host
//! notes when it enforced and logged a signature. The lab reads those times afterwards, or just
//! before it kills or pauses the host.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use cordon_control_block::Counter;
use futures_util::{StreamExt, stream};

use super::machine::Machine;
use super::state::RunState;
use crate::api;
use crate::history::{Confirmation, Entry, HostId, Micros, Reading, Record, View};

/// The last sweep reads whole logs up to this many entries for each machine. Beyond that, it reads
/// the whole logs of members and of an even sample. The other hosts are compared by their head,
/// which the hash chain ties to all earlier entries.
const WHOLE_ENTRIES_MAX: u64 = 1_000_000;

/// Calls in flight in a sweep: enough to keep the cores busy, and no more.
pub const SWEEP_WIDTH: usize = 32;

const GLANCE_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    /// Only the entries that outbreaks need and that have not been read yet.
    Needed,
    /// The sweep that ends the run.
    Last,
}

/// Runs `each` for many hosts, a few at a time.
pub async fn sweep<F: Future<Output = ()>>(hosts: Vec<HostId>, each: impl Fn(HostId) -> F) {
    stream::iter(hosts).for_each_concurrent(SWEEP_WIDTH, each).await;
}

impl Machine {
    /// Records what a host shows of its log, if it has caught up. A liar is read only for its times
    /// in outbreaks before it began to lie. Those are reliable, because a liar's API never lies.
    pub async fn read(&self, host: HostId, depth: Depth) {
        let cursor = self.recorded.cursor(host);
        let mut read_to = cursor.lock().await;
        let t = self.now();
        let Some((status, unordered)) = self.fleet.api.status_and_unordered(host).await else {
            return;
        };
        let (height, last) = (status.height, depth == Depth::Last);
        let share = (self.fleet.layout.local().len() as u64 * height).div_ceil(WHOLE_ENTRIES_MAX);
        let whole = last && (u64::from(host) % share.max(1) == 0 || self.state.lock().member(host));
        let mut reading = Reading { host, height, head: status.head, last, ..Reading::default() };
        for it in unordered {
            let id = self.plan.wanted_id(&it.signature);
            reading.times.extend(id.map(|id| (id, self.time_of(it.enforced_at_us), None)));
            self.take_confirmation(host, it);
        }
        let mut from = if whole { 1 } else { next_needed(&self.state.lock(), *read_to) };
        while from <= height {
            let Some(page) = self.fleet.api.log(host, from).await else { break };
            let end = from + page.len() as u64 - 1;
            self.take_page(&mut reading, from, page, *read_to);
            if end < from {
                break;
            }
            *read_to = end.max(*read_to);
            from = if whole { end + 1 } else { next_needed(&self.state.lock(), end) };
        }
        self.stragglers.lock().on_reading(&reading);
        // A page that did not come leaves the host's times unknown.
        self.recorded.last_readings.lock().extend((last && from > height).then_some(host));
        self.record_at(t, Record::Reading(reading));
    }

    fn take_page(&self, reading: &mut Reading, from: u64, page: Vec<api::Entry>, read_to: u64) {
        let (host, clock) = (reading.host, &self.link.recorder.clock);
        let mut hasher = blake3::Hasher::new();
        hasher.update(&from.to_le_bytes());
        for api::Entry { entry, .. } in &page {
            hasher.update(&entry.index.to_le_bytes()).update(entry.hash.as_bytes());
        }
        let id = hasher.finalize().to_hex()[..16].to_string();
        if self.recorded.is_new_page(&id) {
            let entries = page.iter().map(|e| (e.entry.index, e.entry.hash.clone())).collect();
            self.record(Record::Page { id: id.clone(), from, entries });
        }
        reading.pages.push(id);
        let is_believed = self.state.lock().is_believed(host);
        for api::Entry { entry, enforced_at_us, logged_at_us, timeline } in page {
            if entry.index > read_to
                && let Some(id) = entry.to_signature().and_then(|it| self.plan.wanted_id(&it))
            {
                reading.times.push((
                    id,
                    self.time_of(enforced_at_us),
                    Some(self.time_of(logged_at_us)),
                ));
                for (stage, wall) in timeline.unwrap_or_default() {
                    wall.inspect(|wall| self.milestone(host, entry.index, stage, clock.at(*wall)));
                }
            }
            if is_believed {
                self.take_entry(host, entry);
            }
        }
    }

    /// Converts a host's wall time. If the host gave none, the present time is used, as an upper
    /// bound.
    fn time_of(&self, wall_us: Option<i64>) -> Micros {
        wall_us.map_or_else(|| self.now(), |wall| self.link.recorder.clock.at(wall))
    }

    fn take_confirmation(&self, host: HostId, unordered: api::Unordered) {
        let api::Unordered { signature, signers, epoch, .. } = unordered;
        let confirmation = Confirmation { signature, signers, epoch };
        let is_believed = self.state.lock().is_believed(host);
        if is_believed && self.recorded.is_new_confirmation(&confirmation) {
            self.record(Record::Confirmed { host, confirmation });
        }
    }

    /// Records a milestone. In a storm nearly every host detects or witnesses, so only the earliest
    /// of each of those two milestones is kept.
    fn milestone(&self, host: HostId, index: u64, stage: String, at: Micros) {
        if !["detected", "witnessed"].contains(&stage.as_str())
            || self.recorded.is_earliest(index, &stage, at)
        {
            self.record_at(at, Record::Milestone { host, index, stage });
        }
    }

    fn take_entry(&self, host: HostId, entry: Entry) {
        // The lock is held while the entry is recorded, so that no view precedes its entries in the
        // history.
        let mut seen = self.recorded.entries.lock();
        if !seen.contains(&entry) {
            seen.insert(entry.clone());
            self.record(Record::Entry { host, entry });
        }
    }

    /// Keeps recording, from shared memory, what each guard enforces and how far each log has got.
    /// Reading every host takes seconds, and a power cut in that time would erase the hosts' own
    /// times.
    pub async fn poll_guards(&self) {
        let mut known: Vec<_> = self.fleet.layout.local().map(|host| (host, 0)).collect();
        let mut unprotected =
            vec![Vec::from_iter(self.fleet.layout.local()); self.plan.wanted.len()];
        loop {
            tokio::time::sleep(GLANCE_EVERY).await;
            for (signature, hosts) in unprotected.iter_mut().enumerate() {
                let Some(column) = self.column(&self.plan.wanted[signature]) else { continue };
                let enforces = |host: &mut HostId| self.arrivals.get(*host, column).is_some();
                let hosts: Vec<_> = hosts.extract_if(.., enforces).collect();
                if !hosts.is_empty() {
                    self.record(Record::Enforcing { hosts, signature });
                }
            }
            let mut moved = BTreeMap::<u64, Vec<HostId>>::new();
            for (host, known) in &mut known {
                let height = self.control_block.counter(*host, Counter::Logged).load(SeqCst);
                if std::mem::replace(known, height) < height {
                    moved.entry(height).or_default().push(*host);
                }
            }
            for (height, hosts) in moved {
                self.record(Record::Installed { hosts, height });
            }
        }
    }

    /// Keeps place 0 informed of the log, the committee and what is confirmed, by asking one local member.
    pub async fn poll_view(&self) {
        let mut last = View::default();
        loop {
            let pause = if self.state.lock().backlog.is_some() { 2 } else { 50 };
            tokio::time::sleep(Duration::from_millis(pause)).await;
            for host in self.hosts_to_poll() {
                let fetch_view =
                    tokio::time::timeout(Duration::from_secs(1), self.fetch_view(host));
                let Ok(Some(view)) = fetch_view.await else { continue };
                if view != last && view.supersedes(&self.state.lock().view) {
                    self.record(Record::View(view.clone()));
                }
                last = view;
                break;
            }
        }
    }

    /// This machine's correct members, the unharmed first. Place 0 adds two other hosts, in case it
    /// has no members.
    fn hosts_to_poll(&self) -> Vec<HostId> {
        let (state, layout) = (self.state.lock(), &self.fleet.layout);
        let mut hosts = layout.only_local(&state.view.committee);
        if layout.place == 0 {
            hosts.extend(layout.local().filter(|&host| state.healthy(host)).take(2));
        }
        hosts.retain(|&host| state.correct(host));
        hosts.sort_by_key(|&host| !state.healthy(host));
        hosts
    }

    /// Fetches a host's view, after recording any entries and confirmations that are new.
    async fn fetch_view(&self, host: HostId) -> Option<View> {
        let (status, unordered) = self.fleet.api.status_and_unordered(host).await?;
        // Stop recording confirmations once the last sweep has begun, so that the coordinator can
        // wait for all the recorded ones to be ordered.
        if !self.state.lock().finished {
            unordered.into_iter().for_each(|it| self.take_confirmation(host, it));
        }
        let mut from = self.state.lock().view.height + 1;
        while from <= status.height {
            let page = self.fleet.api.log(host, from).await.filter(|page| !page.is_empty())?;
            self.state.lock().correct(host).then_some(())?;
            from += page.len() as u64;
            page.into_iter().for_each(|item| self.take_entry(host, item.entry));
        }
        let api::Status { height, epoch, committee, leaders, .. } = status;
        Some(View { height, epoch, committee, leaders: leaders.unwrap_or_default() })
    }
}

/// The first index after `read_to` that an outbreak needs, or that is too new for the lab to know.
fn next_needed(state: &RunState, read_to: u64) -> u64 {
    let needed = state.needed.range(read_to + 1..).next().copied();
    needed.unwrap_or(read_to.max(state.view.height) + 1)
}
