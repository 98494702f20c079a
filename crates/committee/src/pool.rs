//! The entries that this member has checked for itself, and those that it is asking about.
//!
//! Whatever a correct member proposes comes with a proof that any other can check. That is why a
//! height, once begun, can always be finished.

use std::collections::BTreeMap;

use cordon_ledger::{Batch, Case, Context, Entry, Height, Replayed, Seat, Signature, Time};

use crate::{Message, Note, Output, Proof};

/// Past either limit a member answers new cases with `Busy`.
const ENTRIES_MAX: usize = 4096;
const BYTES_MAX: usize = 48 << 20;
/// How many unproved entries one seat may have been the first to name: several rounds' worth.
const WANTED_PER_SEAT_MAX: usize = 4 * Batch::ENTRIES_MAX;
/// Acceptances wait for each other, so that a handover costs the fleet one certificate.
const ACCEPTS_WAIT: Time = Time::from_millis(600);
/// A case usually comes from its detector at about the time that a fellow member names it.
const ASK_AFTER: Time = Time::from_millis(8);
const REPLAY_SLACK: Time = Time::from_millis(40);
pub(crate) const PROOFS_PER_ASK_MAX: usize = 32;
/// The number of sources that are asked for one proof doubles this often.
const WIDENINGS: u32 = 3;
/// After so many asks the wait for an answer grows by a trip, up to a limit.
const ASKS_PER_BACKOFF: u32 = 3;
const BACKOFF_TRIPS_MAX: u32 = 8;

struct Candidate {
    proof: Proof,
    /// From when it is reason enough to start a height.
    due: Time,
    saved: bool,
}

struct Wanted {
    first: Seat,
    /// The seats that named it, in the order in which to ask them.
    sources: Vec<Seat>,
    since: Time,
    ask_at: Time,
    asks: u32,
    /// Whether the next ask goes to every source.
    urgent: bool,
}

#[derive(Default)]
pub(crate) struct Pool {
    checked: BTreeMap<Entry, Candidate>,
    bytes: usize,
    wanted: BTreeMap<Entry, Wanted>,
    wanted_by: BTreeMap<Seat, usize>,
    ask_at: Option<Time>,
}

impl Pool {
    pub fn has(&self, entry: &Entry) -> bool {
        self.checked.contains_key(entry)
    }

    pub fn has_or_wants(&self, entry: &Entry) -> bool {
        self.has(entry) || self.wanted.contains_key(entry)
    }

    pub fn has_all(&self, batch: &Batch) -> bool {
        batch.entries().iter().all(|entry| self.has(entry))
    }

    pub fn holds(&self, signature: Signature) -> bool {
        self.has(&Entry::Signature(signature))
    }

    pub fn len(&self) -> usize {
        self.checked.len()
    }

    pub fn has_room(&self) -> bool {
        self.checked.len() < ENTRIES_MAX && self.bytes < BYTES_MAX
    }

    pub fn proof(&self, entry: &Entry) -> Option<&Proof> {
        self.checked.get(entry).map(|candidate| &candidate.proof)
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.checked.keys()
    }

    /// The only way in for a signature.
    pub fn admit(&mut self, cx: Context, replayed: Replayed) {
        if replayed.is_still_backed(cx.chain) {
            let case = replayed.into_case();
            self.insert(cx, Entry::Signature(case.signature), Proof::Case(case));
        }
    }

    /// The way in for all else, whose seals the caller has checked.
    pub fn admit_sealed(&mut self, cx: Context, entry: Entry, proof: Proof) {
        assert!(entry.signature().is_none(), "a signature needs a replay");
        self.insert(cx, entry, proof);
        let is_in = |host| {
            self.entries().any(|e| matches!(e, Entry::Accept(accept) if accept.host == host))
        };
        if cx.chain.nominees().iter().all(|nominee| nominee.key.is_some() || is_in(nominee.host)) {
            self.checked
                .values_mut()
                .for_each(|candidate| candidate.due = candidate.due.min(cx.now));
        }
    }

    fn insert(&mut self, cx: Context, entry: Entry, proof: Proof) {
        if self.has(&entry) || cx.chain.admits(&entry).is_err() {
            return;
        }
        let named_by = self.wanted.remove(&entry).map(|wanted| wanted.first);
        if let Some(count) = named_by.and_then(|seat| self.wanted_by.get_mut(&seat)) {
            *count -= 1;
        }
        let waits = matches!(entry, Entry::Accept(_)) && named_by.is_none();
        let due = if waits { cx.now + ACCEPTS_WAIT } else { cx.now };
        self.bytes += size(&proof);
        self.checked.insert(entry, Candidate { proof, due, saved: false });
    }

    /// What to propose in a first round. When one acceptance is due, all go with it.
    pub fn due(&self, cx: Context) -> impl Iterator<Item = &Entry> {
        let is_accept = |entry: &Entry| matches!(entry, Entry::Accept(_));
        let accepts = self.checked.iter().any(|(entry, c)| is_accept(entry) && c.due <= cx.now);
        self.entries().filter(move |entry| accepts || !is_accept(entry))
    }

    /// `seat` has voted for `batch`, and so must be able to prove each entry.
    pub fn want(&mut self, cx: Context, seat: Seat, batch: &Batch) {
        for entry in batch.entries() {
            if let Some(candidate) = self.checked.get_mut(entry) {
                candidate.due = candidate.due.min(cx.now);
            } else if let Some(wanted) = self.wanted.get_mut(entry) {
                if !wanted.sources.contains(&seat) {
                    wanted.sources.push(seat);
                }
            } else if let count = self.wanted_by.entry(seat).or_default()
                && *count < WANTED_PER_SEAT_MAX
                && cx.chain.admits(entry).is_ok()
            {
                *count += 1;
                let ask_at = cx.now + ASK_AFTER;
                self.ask_at = Some(self.ask_at.map_or(ask_at, |at| at.min(ask_at)));
                self.wanted.insert(
                    entry.clone(),
                    Wanted {
                        first: seat,
                        sources: vec![seat],
                        since: cx.now,
                        ask_at,
                        asks: 0,
                        urgent: false,
                    },
                );
            }
        }
    }

    /// A leader has proposed `batch`, so the wait for its proofs starts again, after `grace`. Traitors
    /// could otherwise use it up beforehand, by naming an entry early and never proving it.
    pub fn ask_first(&mut self, cx: Context, leader: Seat, batch: &Batch, grace: Time) {
        for entry in batch.entries() {
            if let Some(wanted) = self.wanted.get_mut(entry) {
                wanted.sources.sort_by_key(|&seat| seat != leader);
                (wanted.since, wanted.ask_at, wanted.asks) = (cx.now + grace, cx.now, 0);
                self.ask_at = Some(cx.now);
            }
        }
    }

    /// This member leads, and may be refused if it leaves these out.
    pub fn ask_everyone(&mut self, cx: Context, entries: Vec<&Entry>) {
        for entry in entries {
            if let Some(wanted) = self.wanted.get_mut(entry) {
                (wanted.since, wanted.ask_at, wanted.urgent) = (cx.now, cx.now, true);
                self.ask_at = Some(cx.now);
            }
        }
    }

    pub fn wants(&self, entry: &Entry, from: Seat) -> bool {
        self.wanted.get(entry).is_some_and(|wanted| wanted.sources.contains(&from))
    }

    /// `seat` has offered a false proof. It is not asked again, and gets no second try.
    pub fn strike(&mut self, entry: &Entry, seat: Seat) {
        if let Some(wanted) = self.wanted.get_mut(entry) {
            wanted.sources.retain(|&source| source != seat);
        }
    }

    /// Until when a proof for any of `entries` is worth waiting for: one round trip and a replay,
    /// from when it was named or from `named_by`, whichever is earlier.
    pub fn awaited<'a>(
        &self,
        cx: Context,
        entries: impl IntoIterator<Item = &'a Entry>,
        named_by: Time,
    ) -> Option<Time> {
        let since = entries
            .into_iter()
            .filter_map(|entry| self.wanted.get(entry))
            .map(|wanted| wanted.since.min(named_by))
            .max()?;
        Some(since + ASK_AFTER + cx.chain.fleet().charter().round_trip + REPLAY_SLACK)
            .filter(|&at| cx.now < at)
    }

    pub fn ask(&mut self, cx: Context, out: &mut Vec<Output>) {
        if self.ask_at.is_none_or(|at| cx.now < at) {
            return;
        }
        let mut asks: BTreeMap<Seat, Vec<Entry>> = BTreeMap::new();
        let trip = cx.chain.fleet().charter().round_trip / 2 + REPLAY_SLACK;
        for (entry, wanted) in self.wanted.iter_mut().filter(|(_, wanted)| wanted.ask_at <= cx.now)
        {
            let has_room = |seat: &&Seat| asks.get(seat).map_or(0, Vec::len) < PROOFS_PER_ASK_MAX;
            // One source at first, then twice as many each time, in case traitors named it first.
            let widened = 1 << wanted.asks.min(WIDENINGS);
            let count = if std::mem::take(&mut wanted.urgent) { usize::MAX } else { widened };
            let chosen: Vec<Seat> =
                wanted.sources.iter().filter(has_room).take(count).copied().collect();
            // A member that is back from a cut may lack a whole batch. The rest follows shortly.
            if chosen.is_empty() && !wanted.sources.is_empty() {
                wanted.ask_at = cx.now + ASK_AFTER;
                continue;
            }
            chosen.iter().for_each(|&seat| asks.entry(seat).or_default().push(entry.clone()));
            wanted.sources.sort_by_key(|seat| chosen.contains(seat));
            wanted.asks += 1;
            wanted.ask_at =
                cx.now + trip * wanted.asks.div_ceil(ASKS_PER_BACKOFF).min(BACKOFF_TRIPS_MAX);
        }
        self.ask_at = self.wanted.values().map(|wanted| wanted.ask_at).min();
        for (seat, entries) in asks {
            let to = vec![cx.chain.committee().host_of(seat)];
            out.push(Output::Send(to, Message::WantProofs(entries)));
        }
    }

    /// `height` is the block's for which they were checked.
    pub fn save_proofs(&mut self, height: Height, batch: &Batch, out: &mut Vec<Output>) {
        for entry in batch.entries() {
            if let Some(candidate) =
                self.checked.get_mut(entry).filter(|candidate| !candidate.saved)
            {
                candidate.saved = true;
                let note = Note::Proof(entry.clone(), candidate.proof.clone());
                out.push(Output::Save(height, note));
            }
        }
    }

    /// Keeps the evidence for what was just certified, and forgets what no longer applies.
    pub fn on_installed(&mut self, cx: Context, batch: &Batch, out: &mut Vec<Output>) {
        self.save_proofs(cx.chain.height(), batch, out);
        // An order may have changed a nominee's identity, and nobody else could check its old seal.
        let ordered = batch.order().is_some();
        self.checked.retain(|entry, _| match entry {
            Entry::Accept(accept) if ordered && !accept.is_sealed(cx.chain) => false,
            entry => cx.chain.admits(entry).is_ok(),
        });
        // A note lasts for its height only, so what is still pending will be written again.
        self.checked.values_mut().for_each(|candidate| candidate.saved = false);
        self.bytes = self.checked.values().map(|candidate| size(&candidate.proof)).sum();
        self.wanted.clear();
        self.wanted_by.clear();
        self.ask_at = None;
    }

    pub fn take_cases(&mut self) -> Vec<Case> {
        self.bytes = 0;
        let cases = self.checked.extract_if(.., |entry, _| entry.signature().is_some());
        cases
            .filter_map(|(_, c)| if let Proof::Case(case) = c.proof { Some(case) } else { None })
            .collect()
    }

    pub fn next_tick(&self, now: Time) -> Option<Time> {
        // Acceptances sort after every signature, so this does not walk a backlog.
        let others = self.checked.iter().rev().take_while(|(entry, _)| entry.signature().is_none());
        others.map(|(_, candidate)| candidate.due).filter(|&due| now < due).chain(self.ask_at).min()
    }
}

fn size(proof: &Proof) -> usize {
    if let Proof::Case(case) = proof { case.input.len() } else { 0 }
}
