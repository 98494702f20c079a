//! Fetches the proofs, or the candidates, of entries that other members have proposed and this member has not checked.

use std::collections::BTreeMap;

use cordon_ledger::{Batch, Context, Entry, Seat, Time};

use super::lateness::Lateness;
use crate::config::{
    ASK_AFTER, LAGS_PER_REPEAT, LATENESS_FACTOR, PROOFS_PER_ASK_MAX, SMALL_INPUT_BYTES_MAX,
    SOURCE_DOUBLINGS, large_input_wait, long_repeat_delay, proof_resend_wait,
};
use crate::message::Message;
use crate::output::Output;

/// An entry whose proof is being fetched.
struct Wanted {
    /// The seat that proposed it first, against whose limit it counts.
    first: Seat,
    /// The seats that have proposed it, in the order in which to ask them.
    sources: Vec<Seat>,
    /// The sources that have said that their inputs are large, with the sizes.
    large: BTreeMap<Seat, usize>,
    /// When the wait for its proof began.
    since: Time,
    ask_at: Time,
    /// When it was last asked for, or else first proposed.
    asked_at: Time,
    /// Until then its proof may be waiting in a queue, so only [`Wanted::idle_sources`] are asked.
    patient_until: Time,
    /// How often it has been asked for, which decides how many sources are asked at once.
    asks: u32,
    /// How often it has been asked for since it last gained a source, which decides the wait.
    repeats: u32,
    /// Whether the next request goes to every source.
    urgent: bool,
}

impl Wanted {
    /// The least size of the input, if f+1 sources or all of them say that it is large. Traitors thus cannot
    /// put off a request to a correct member by their word alone.
    fn large_size(&self, cx: Context) -> Option<usize> {
        let needed = self.sources.len().min(cx.chain.committee().weak_quorum());
        self.large.values().copied().min().filter(|_| self.large.len() >= needed)
    }

    /// The sources to ask so that f+1 are busy, of which one is correct. The seats that have been asked so
    /// far may all be traitors, and the lateness that this member has measured may be over.
    fn idle_sources(&self, cx: Context, is_busy: impl Fn(Seat) -> bool) -> Vec<Seat> {
        let mut idle = Vec::from_iter(self.sources.iter().copied().filter(|&seat| !is_busy(seat)));
        let busy = self.sources.len() - idle.len();
        idle.truncate(cx.chain.committee().weak_quorum().saturating_sub(busy));
        idle
    }

    /// A source that comes after the first request is asked next, and without the wait that the
    /// silence of the others has built up. Traitors could otherwise name an entry early and never
    /// prove it, so that a correct member that later proposes it is not asked for a second or more.
    fn add_source(&mut self, cx: Context, seat: Seat) {
        if self.asks == 0 {
            return self.sources.push(seat);
        }
        self.sources.insert(0, seat);
        if self.repeats > 0 {
            let wait = |repeats| proof_resend_wait(cx.chain.fleet().genesis().round_trip, repeats);
            let soonest = self.ask_at.saturating_sub(wait(self.repeats)) + wait(1);
            (self.ask_at, self.repeats) = (self.ask_at.min(soonest.max(cx.now + ASK_AFTER)), 0);
        }
    }
}

#[derive(Default)]
pub(crate) struct Fetcher {
    wanted: BTreeMap<Entry, Wanted>,
    /// How many of the wanted entries each seat was the first to propose.
    wanted_by: BTreeMap<Seat, usize>,
    /// When the next request for any entry is due.
    ask_at: Option<Time>,
    lateness: Lateness,
    /// The time allowed for checking what is fetched, on top of the network's delay.
    slack: Time,
}

impl Fetcher {
    pub(super) fn new(slack: Time) -> Self {
        Self { slack, ..Self::default() }
    }

    /// Stops fetching everything, because the log has grown.
    pub(super) fn clear(&mut self) {
        *self = Self { lateness: std::mem::take(&mut self.lateness), ..Self::new(self.slack) };
    }

    pub fn wants(&self, entry: &Entry) -> bool {
        self.wanted.contains_key(entry)
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.ask_at
    }

    /// Notes that `seat` has proposed `entry`, unless that seat already has `limit` entries unproved.
    pub(super) fn want(&mut self, cx: Context, seat: Seat, entry: &Entry, limit: usize) {
        if let Some(wanted) = self.wanted.get_mut(entry) {
            if !wanted.sources.contains(&seat) {
                wanted.add_source(cx, seat);
                self.ask_at = self.ask_at.min(Some(wanted.ask_at));
            }
        } else if let count = self.wanted_by.entry(seat).or_default()
            && *count < limit
            && cx.chain.admits(entry).is_ok()
        {
            *count += 1;
            let (sources, since, ask_at) = (vec![seat], cx.now, cx.now + ASK_AFTER);
            self.ask_at = Some(self.ask_at.map_or(ask_at, |at| at.min(ask_at)));
            let (patient_until, asks, repeats, urgent) = Default::default();
            let wanted = Wanted {
                first: seat,
                sources,
                large: BTreeMap::new(),
                since,
                ask_at,
                asked_at: cx.now,
                patient_until,
                asks,
                repeats,
                urgent,
            };
            self.wanted.insert(entry.clone(), wanted);
        }
    }

    /// `seat` has said that its input for `entry` has so many bytes.
    pub fn on_size(&mut self, entry: &Entry, seat: Seat, bytes: usize) {
        if bytes > SMALL_INPUT_BYTES_MAX
            && let Some(wanted) = self.wanted.get_mut(entry)
        {
            wanted.large.insert(seat, bytes);
        }
    }

    /// The member has now checked `entry`. Returns whether it was being fetched.
    pub fn on_checked(&mut self, entry: &Entry) -> bool {
        let Some(wanted) = self.wanted.remove(entry) else { return false };
        self.wanted_by.entry(wanted.first).and_modify(|count| *count -= 1);
        true
    }

    /// Stops fetching the entries that pass `test`, which is also told since when each has been wanted.
    pub fn forget(&mut self, test: impl Fn(&Entry, Time) -> bool) {
        for (_, wanted) in self.wanted.extract_if(.., |entry, wanted| test(entry, wanted.since)) {
            self.wanted_by.entry(wanted.first).and_modify(|count| *count -= 1);
        }
    }

    /// The round's leader has proposed `batch`. Asks the leader first, and restarts the wait for the
    /// proofs, adding `grace`. Traitors could otherwise use up that wait beforehand, by proposing an
    /// entry early and never proving it.
    pub fn ask_leader(&mut self, cx: Context, leader: Seat, batch: &Batch, grace: Time) {
        for entry in batch.entries() {
            if let Some(wanted) = self.wanted.get_mut(entry) {
                wanted.sources.sort_by_key(|&seat| seat != leader);
                (wanted.since, wanted.ask_at) = (cx.now + grace, cx.now);
                (wanted.asks, wanted.repeats, wanted.patient_until) = (0, 0, Time::ZERO);
                self.ask_at = Some(cx.now);
            }
        }
    }

    /// Asks every source at once. A leader does this for entries that it must not leave out, because
    /// the other members would take that for censorship.
    pub fn ask_everyone(&mut self, cx: Context, entries: Vec<&Entry>) {
        for entry in entries {
            if let Some(wanted) = self.wanted.get_mut(entry) {
                (wanted.since, wanted.ask_at, wanted.urgent) = (cx.now, cx.now, true);
                self.ask_at = Some(cx.now);
            }
        }
    }

    /// A proof of `entry` has come from this seat. Returns whether it is wanted from there.
    pub fn on_proof(&mut self, cx: Context, entry: &Entry, from: Seat) -> bool {
        self.lateness.on_answer(cx, from, entry);
        self.wanted.get(entry).is_some_and(|wanted| wanted.sources.contains(&from))
    }

    /// `seat` has sent a false proof of `entry`, and is no longer a source for it.
    pub fn drop_source(&mut self, entry: &Entry, seat: Seat) {
        if let Some(wanted) = self.wanted.get_mut(entry) {
            wanted.sources.retain(|&source| source != seat);
        }
    }

    /// Until when the proof of any of `entries` is worth waiting for, if that time is still to come.
    /// The wait is one round trip and a check. It starts when the entry was first proposed, or at
    /// `latest_start` if that is earlier.
    pub fn awaited_until<'a>(
        &self,
        cx: Context,
        entries: impl IntoIterator<Item = &'a Entry>,
        latest_start: Time,
    ) -> Option<Time> {
        let since = entries
            .into_iter()
            .filter_map(|entry| self.wanted.get(entry))
            .map(|wanted| wanted.since.min(latest_start))
            .max()?;
        Some(since + ASK_AFTER + cx.chain.fleet().genesis().round_trip + self.slack)
            .filter(|&at| cx.now < at)
    }

    /// Sends the requests that are due, in one message for each source.
    pub(super) fn ask(
        &mut self,
        cx: Context,
        lag: Time,
        request: fn(Vec<Entry>) -> Message,
        out: &mut Vec<Output>,
    ) {
        if self.ask_at.is_none_or(|at| cx.now < at) {
            return;
        }
        let mut asks: BTreeMap<Seat, Vec<Entry>> = BTreeMap::new();
        let round_trip = cx.chain.fleet().genesis().round_trip;
        let patience = self.lateness.of_weak_quorum(cx) * LATENESS_FACTOR;
        for (entry, wanted) in self.wanted.iter_mut().filter(|(_, wanted)| wanted.ask_at <= cx.now)
        {
            let soonest = match wanted.asks {
                0 => wanted.asked_at + lag * LAGS_PER_REPEAT,
                _ => wanted.asked_at + long_repeat_delay(lag),
            };
            if cx.now < soonest && !wanted.urgent {
                wanted.ask_at = soonest;
                continue;
            }
            if let Some(bytes) = wanted.large_size(cx) {
                let due = wanted.asked_at + large_input_wait(bytes, wanted.asks);
                let due = due.max(wanted.patient_until);
                if cx.now < due {
                    // A source of a small input may turn up meanwhile.
                    wanted.ask_at = due.min(cx.now + proof_resend_wait(round_trip, 1));
                    continue;
                }
                // Every member has heard of the sources in the same order, and one link is too slow for them all.
                if wanted.asks == 0 {
                    let first = cx.me.0 as usize % wanted.sources.len().max(1);
                    wanted.sources.rotate_left(first);
                }
            }
            if cx.now < wanted.patient_until && !wanted.urgent {
                let is_busy = |seat| match asks.get(&seat).map_or(0, Vec::len) {
                    asked if self.lateness.is_prompt(cx, seat) => asked >= PROOFS_PER_ASK_MAX,
                    asked => asked > 0 || self.lateness.is_busy(cx.now, seat),
                };
                for seat in wanted.idle_sources(cx, is_busy) {
                    asks.entry(seat).or_default().push(entry.clone());
                }
                wanted.ask_at = wanted.patient_until.min(cx.now + proof_resend_wait(round_trip, 1));
                continue;
            }
            let has_room = |seat: &&Seat| asks.get(seat).map_or(0, Vec::len) < PROOFS_PER_ASK_MAX;
            let widened = 1 << wanted.asks.min(SOURCE_DOUBLINGS);
            let count = if std::mem::take(&mut wanted.urgent) { usize::MAX } else { widened };
            let chosen: Vec<Seat> =
                wanted.sources.iter().filter(has_room).take(count).copied().collect();
            // Every source's request is full, as happens when a member that was cut off lacks a
            // whole batch. This entry goes in the next requests.
            if chosen.is_empty() && !wanted.sources.is_empty() {
                wanted.ask_at = cx.now + ASK_AFTER;
                continue;
            }
            chosen.iter().for_each(|&seat| asks.entry(seat).or_default().push(entry.clone()));
            // The sources that have just been asked go to the back.
            wanted.sources.sort_by_key(|seat| chosen.contains(seat));
            wanted.asked_at = cx.now;
            (wanted.asks, wanted.repeats) = (wanted.asks + 1, wanted.repeats + 1);
            wanted.ask_at = cx.now + proof_resend_wait(round_trip, wanted.repeats);
            wanted.patient_until =
                if patience.is_zero() { cx.now } else { wanted.ask_at + patience };
        }
        self.ask_at = self.wanted.values().map(|wanted| wanted.ask_at).min();
        for (seat, entries) in asks {
            self.lateness.on_asked(cx, seat, &entries);
            let to = vec![cx.chain.committee().host_of(seat)];
            out.push(Output::Send(to, request(entries)));
        }
    }
}
