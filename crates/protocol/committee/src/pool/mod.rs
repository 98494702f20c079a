//! The entries that this member has checked for itself. It proposes, votes for and confirms no others.
//!
//! The pool keeps each entry's proof, which any other member can fetch and check. Whatever one correct
//! member proposes can therefore reach all of them, which is why a height can always be finished.
//! A signature's proof is its voucher. The pool has its candidate too, if this member has replayed one and has room.

mod fetcher;
mod holders;
mod lateness;
mod senders;

use std::collections::BTreeMap;
use std::mem::discriminant;

use cordon_ledger::{
    BATCH_ENTRIES_MAX, Batch, Candidate, Context, Entry, Epoch, Height, HostId, ReplayedCandidate,
    Seat, Signature, Time, VerifiedVoucher, Voucher,
};

use crate::config::{
    ABSTAIN_AFTER, ACCEPTS_WAIT, JOIN_SHARE, Limits, ORDER_AFTER, POOLED_BYTES_FACTOR, PROOF_SLACK,
    REPLAY_SLACK, RESERVE_SHARE, size_class,
};
use crate::message::{Holds, Message, Proof};
use crate::output::Output;
use crate::wal::WalRecord;
use fetcher::Fetcher;
use holders::Holders;
use senders::Senders;

struct PoolEntry {
    proof: Proof,
    /// From this time on, the entry is reason enough to start a height.
    due: Time,
    /// The height of the log when the entry came.
    since: Height,
    /// Whether the proof has been written to the disk for the current height.
    saved: bool,
    /// Whether this host has replayed the signature, even if it had no room to keep the candidate.
    is_replayed: bool,
    /// Whether its candidate is from the last term, and has a reporter that may report no longer. That would
    /// not be evidence if the next committee ordered the signature, so the member takes a newer one.
    is_outdated: bool,
    /// See [`Pool::inherited`].
    is_inherited: bool,
    /// See [`cordon_ledger::Chain::expiry`].
    expires: Option<Time>,
}

impl PoolEntry {
    fn has_expired(&self, date: Time) -> bool {
        self.expires.is_some_and(|expires| expires <= date)
    }
}

#[derive(Default)]
pub(crate) struct Pool {
    limits: Limits,
    /// The sitting committee's. No pool outlasts a handover.
    epoch: Epoch,
    checked: BTreeMap<Entry, PoolEntry>,
    /// The total sizes of the candidates' inputs: the small ones, and then the large ones.
    bytes: [usize; 2],
    /// The earliest `due` of any signature.
    signatures_due: Option<Time>,
    /// The time since 1970, by this host's wall clock.
    pub date: Time,
    pub fetcher: Fetcher,
    /// Candidates have a fetcher of their own, so that no proof waits behind an input.
    pub candidates: Fetcher,
    /// Until when each signature that came without a candidate waits for one.
    awaited: BTreeMap<Signature, Time>,
    pub holders: Holders,
    pub senders: Senders,
}

impl Pool {
    pub fn new(cx: Context, limits: Limits) -> Self {
        let (fetcher, candidates) = (Fetcher::new(PROOF_SLACK), Fetcher::new(REPLAY_SLACK));
        Self { limits, epoch: cx.chain.committee().epoch(), fetcher, candidates, ..Self::default() }
    }

    pub fn has(&self, entry: &Entry) -> bool {
        self.checked.contains_key(entry)
    }

    /// Whether `entry` has expired, so that this member prevotes for it only after a polka.
    ///
    /// An entry that has expired stays in the pool until the height ends. Members may be locked on
    /// it, and the height can then end only if the others follow their polka.
    pub fn has_expired(&self, entry: &Entry) -> bool {
        self.checked.get(entry).is_some_and(|pooled| pooled.has_expired(self.date))
    }

    /// How many of the entries have expired.
    pub fn expired(&self) -> usize {
        self.others().filter(|pooled| pooled.has_expired(self.date)).count()
    }

    pub fn has_or_wants(&self, entry: &Entry) -> bool {
        self.has(entry) || self.fetcher.wants(entry)
    }

    /// Whether the pool has the signature, with a candidate or on a voucher alone.
    pub fn has_signature(&self, signature: Signature) -> bool {
        self.has(&Entry::Signature(signature))
    }

    pub fn len(&self) -> usize {
        self.checked.len()
    }

    /// See [`RESERVE_SHARE`].
    pub fn has_room_for_a_candidate(&self, sender: Option<HostId>, input_bytes: usize) -> bool {
        let with_reserve = sender.is_none_or(|it| self.senders.is_newcomer(it));
        let candidates = self.checked.len() - self.others().count();
        let room = |limit: usize| {
            limit.saturating_add(if with_reserve { limit / RESERVE_SHARE } else { 0 })
        };
        candidates < room(self.limits.entries)
            && self.bytes[size_class(input_bytes)] < room(self.limits.bytes)
    }

    /// Whether there is room for a submitted entry that is not a signature. Each kind has room of its
    /// own, because traitors can add any number of acceptances and joins as proofs.
    pub fn has_room_for(&self, entry: &Entry) -> bool {
        let of_its_kind = || self.entries().filter(|it| discriminant(*it) == discriminant(entry));
        match entry {
            Entry::Accept(accept) => !has_acceptance(of_its_kind(), accept.host),
            Entry::Join(_) => of_its_kind().count() < self.limits.entries.div_ceil(JOIN_SHARE),
            _ => of_its_kind().count() < self.limits.entries,
        }
    }

    pub fn proof(&self, entry: &Entry) -> Option<&Proof> {
        self.checked.get(entry).map(|pooled| &pooled.proof)
    }

    pub fn candidate(&self, signature: Signature) -> Option<&Candidate> {
        self.proof(&Entry::Signature(signature))?.candidate()
    }

    pub fn voucher(&self, signature: Signature) -> Option<&Voucher> {
        self.proof(&Entry::Signature(signature))?.voucher()
    }

    pub fn input_bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    /// Whether this member may be the first to put the entry in a batch. It may follow
    /// another member's batch with any entry that it has.
    pub fn may_propose(&self, entry: &Entry) -> bool {
        self.checked.get(entry).is_some_and(|pooled| !pooled.has_expired(self.date))
    }

    /// Fetches the signatures that a member holds, and notes who holds those that this pool has or wants.
    pub fn on_holds(&mut self, cx: Context, from: HostId, holds: &Holds) {
        if let Some(seat) = cx.chain.committee().seat_of(from) {
            self.want_signatures(cx, seat, &holds.signatures);
        }
        for &signature in &holds.signatures {
            // The sender has dropped a candidate that was ordered since, even if it is open again.
            if self.has_or_wants(&Entry::Signature(signature))
                && cx.chain.ordered_in(signature) <= Some(holds.height)
            {
                self.holders.add(signature, from);
            }
        }
    }

    /// Makes a batch of as many of `entries` as fit, taking first the signatures that most blocks have left
    /// out. Ages are counted in blocks because members would seldom agree on anything finer.
    ///
    /// A signature counts as one block younger for each that its sender had waiting. That is capped, so that none
    /// waits for ever, at twice the blocks that a full pool takes.
    pub fn select_oldest<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> Option<Batch> {
        let most = 2 * self.limits.entries.div_ceil(BATCH_ENTRIES_MAX);
        Batch::select_by(entries, |signature| {
            let ahead = self.senders.ahead_of(signature).map_or(most, |ahead| ahead.min(most));
            self.checked.get(&Entry::Signature(signature)).map(|it| it.since.0 + ahead as u64)
        })
    }

    /// Forgets who sent the candidates that have come to nothing.
    pub fn forget_senders(&mut self, is_staged: impl Fn(Signature) -> bool) {
        self.senders.retain(|it| self.checked.contains_key(&Entry::Signature(it)) || is_staged(it));
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.checked.keys()
    }

    /// Whether the pool has the sitting committee's voucher for the signature. [`crate::crossing`] says why that matters.
    pub fn has_fresh(&self, signature: Signature) -> bool {
        self.voucher(signature).is_some_and(|it| it.epoch == self.epoch)
    }

    /// Adds a signature, which only a voucher can do. Returns whether the voucher is the first, or replaces an older one.
    pub fn admit_voucher(&mut self, cx: Context, voucher: VerifiedVoucher) -> bool {
        let (signature, voucher) = (voucher.signature(), voucher.into_voucher());
        let (entry, held) =
            (Entry::Signature(signature), self.voucher(signature).map(|it| it.epoch));
        self.insert(cx, entry.clone(), Proof::Vouched(voucher.clone(), None));
        let Some(pooled) = self.checked.get_mut(&entry) else { return false };
        let is_new = held < Some(voucher.epoch);
        if is_new {
            (pooled.proof, pooled.saved) =
                (Proof::Vouched(voucher, pooled.proof.candidate().cloned()), false);
            self.awaited
                .extend((!pooled.is_replayed).then_some((signature, cx.now + ABSTAIN_AFTER)));
            self.fetcher.on_checked(&entry);
        }
        is_new
    }

    /// Keeps a candidate that this host has replayed beside its voucher, if there is room. Returns whether it had none,
    /// or only an outdated one.
    pub fn attach(&mut self, cx: Context, candidate: Candidate) -> bool {
        let (entry, bytes) = (Entry::Signature(candidate.signature), candidate.input.len());
        let Some(pooled) = self.checked.get_mut(&entry) else { return false };
        let Proof::Vouched(_, place) = &mut pooled.proof else { return false };
        let is_outdated = candidate.check_reporters(cx.chain).is_err();
        if place.is_some() && (is_outdated || !pooled.is_outdated) {
            return false;
        }
        self.candidates.on_checked(&entry);
        self.awaited.remove(&candidate.signature);
        (pooled.is_replayed, pooled.is_outdated) = (true, is_outdated);
        if self.bytes[size_class(bytes)] < self.limits.bytes.saturating_mul(POOLED_BYTES_FACTOR) {
            let freed = place.replace(candidate).map_or(0, |old| old.input.len());
            self.bytes[size_class(freed)] -= freed;
            self.bytes[size_class(bytes)] += bytes;
            pooled.saved = false;
        }
        true
    }

    /// As [`Pool::attach`], for a candidate that is not on the disk yet. Without room, it is kept only there.
    pub fn admit_candidate(
        &mut self,
        cx: Context,
        replayed: ReplayedCandidate,
        out: &mut Vec<Output>,
    ) -> bool {
        let candidate = replayed.into_candidate();
        let is_new = self.attach(cx, candidate.clone());
        if is_new && self.candidate(candidate.signature).is_none() {
            out.push(Output::Stage(cx.chain.committee().epoch(), candidate));
        }
        is_new
    }

    /// Whether the pool has the signature, and has no use for another replay of it.
    pub fn has_replayed(&self, signature: Signature) -> bool {
        self.checked
            .get(&Entry::Signature(signature))
            .is_some_and(|it| it.is_replayed && !it.is_outdated)
    }

    /// Whether this member still waits for its own replay of `signature`, before it abstains.
    pub fn awaits_candidate(&self, signature: Signature) -> bool {
        self.awaited.contains_key(&signature)
    }

    /// Ends the waits for candidates that have run out, and returns their signatures.
    pub fn stop_awaiting(&mut self, now: Time) -> Vec<Signature> {
        self.awaited.extract_if(.., |_, until| *until <= now).map(|it| it.0).collect()
    }

    pub fn mark_inherited(&mut self, signature: Signature) {
        self.checked.entry(Entry::Signature(signature)).and_modify(|it| it.is_inherited = true);
    }

    /// The signatures for which this member took its seat with the outgoing committee's voucher. One that comes later
    /// does not count, or traitors could put off a handover for a round with each voucher that they had kept secret.
    pub fn inherited(&self) -> impl Iterator<Item = &Entry> {
        self.checked.iter().filter(|(_, pooled)| pooled.is_inherited).map(|(entry, _)| entry)
    }

    /// Adds an entry that is not a signature. The caller has checked its proof.
    pub fn admit_non_signature(&mut self, cx: Context, entry: Entry, proof: Proof) {
        assert!(entry.signature().is_none(), "a signature needs a voucher");
        let is_join = entry.is_join();
        self.insert(cx, entry, proof);
        // Once every nominee has accepted, the acceptances have nothing more to wait for.
        if !is_join && unaccepted_nominees(cx, self.entries()).next().is_none() {
            let others = self.checked.iter_mut().filter(|(entry, _)| entry.signature().is_none());
            others.for_each(|(_, pooled)| pooled.due = pooled.due.min(cx.now));
        }
    }

    fn insert(&mut self, cx: Context, entry: Entry, proof: Proof) {
        if self.has(&entry) || cx.chain.admits(&entry).is_err() {
            return;
        }
        let was_proposed = self.fetcher.on_checked(&entry);
        let due = match entry {
            Entry::Signature(_) => cx.now + ORDER_AFTER,
            _ if can_wait(&entry) && !was_proposed => cx.now + ACCEPTS_WAIT,
            _ => cx.now,
        };
        if entry.signature().is_some() {
            self.signatures_due.get_or_insert(due);
        }
        let expires = cx.chain.expiry(&entry, cx.me);
        let (since, saved, is_replayed, is_inherited) = (cx.chain.height(), false, false, false);
        self.checked.insert(
            entry,
            PoolEntry {
                proof,
                due,
                since,
                saved,
                is_replayed,
                is_outdated: false,
                is_inherited,
                expires,
            },
        );
    }

    /// The entries that this member would propose now. Acceptances and joins are left out until one of
    /// them is due, and then all of them go together.
    pub fn due(&self, cx: Context) -> impl Iterator<Item = &Entry> {
        let all =
            self.checked.iter().any(|(entry, pooled)| can_wait(entry) && pooled.due <= cx.now);
        let live = self.checked.iter().filter(|(_, pooled)| !pooled.has_expired(self.date));
        live.map(|(entry, _)| entry).filter(move |entry| match entry.signature() {
            Some(signature) => !self.awaits_candidate(signature),
            None => all || !can_wait(entry),
        })
    }

    /// Whether two blocks have left out an entry that is due. The first may have been proposed before it came.
    pub fn has_passed_over(&self, cx: Context) -> bool {
        self.due(cx).any(|entry| self.checked[entry].since.next() < cx.chain.height())
    }

    /// Does nothing while a join waits, which would be overtaken and then need a block of its own.
    pub fn end_signatures_wait(&mut self, cx: Context) {
        if self.others().next().is_none() {
            self.signatures_due = self.signatures_due.min(Some(cx.now));
        }
    }

    /// Until when round 0 should wait, if it should. It waits only while the pool does not fill a block
    /// and no other kind of entry is due. `earliest_start` is what the pacing of blocks allows.
    pub fn signatures_wait(&self, cx: Context, earliest_start: Time) -> Option<Time> {
        let until = self.signatures_due?.max(earliest_start);
        let may_wait = cx.now < until
            && self.checked.len() < BATCH_ENTRIES_MAX
            && self.others().all(|pooled| cx.now < pooled.due || pooled.has_expired(self.date));
        may_wait.then_some(until)
    }

    /// The entries that are not signatures. They sort last, so a backlog of signatures is not scanned.
    fn others(&self) -> impl Iterator<Item = &PoolEntry> {
        let others = self.checked.iter().rev().take_while(|(entry, _)| entry.signature().is_none());
        others.map(|(_, pooled)| pooled)
    }

    /// `seat` has voted for `batch`, so it must be able to prove any entry that this member lacks.
    pub fn want(&mut self, cx: Context, seat: Seat, batch: &Batch) {
        batch.entries().iter().for_each(|entry| self.want_entry(cx, seat, entry));
    }

    /// `seat` has sealed a list with these signatures, so it must have a fresh voucher for each.
    pub fn want_signatures(&mut self, cx: Context, seat: Seat, signatures: &[Signature]) {
        for &signature in signatures {
            self.want_candidate(cx, seat, signature);
            if !self.has_fresh(signature) {
                self.fetcher.want(
                    cx,
                    seat,
                    &Entry::Signature(signature),
                    self.limits.wanted_per_seat,
                );
            }
        }
    }

    fn want_entry(&mut self, cx: Context, seat: Seat, entry: &Entry) {
        entry.signature().into_iter().for_each(|it| self.want_candidate(cx, seat, it));
        match self.checked.get_mut(entry) {
            // Another member has started a height for this entry, so waiting longer would gain nothing.
            Some(pooled) if entry.signature().is_none() => pooled.due = pooled.due.min(cx.now),
            Some(_) => {}
            None => self.fetcher.want(cx, seat, entry, self.limits.wanted_per_seat),
        }
    }

    /// `seat` has named the signature, and so probably has a candidate for it.
    pub fn want_candidate(&mut self, cx: Context, seat: Seat, signature: Signature) {
        if !self.has_replayed(signature) {
            self.candidates.want(
                cx,
                seat,
                &Entry::Signature(signature),
                self.limits.wanted_per_seat,
            );
        }
    }

    /// Takes a message with a proof, if that was wanted from `seat`. A candidate goes to the host for a replay, and
    /// any other proof is returned to be checked.
    pub fn on_proof(
        &mut self,
        cx: Context,
        seat: Seat,
        entry: &Entry,
        proof: Proof,
        out: &mut Vec<Output>,
    ) -> Option<Proof> {
        match proof {
            _ if proof.signature() != entry.signature() => self.fetcher.drop_source(entry, seat),
            Proof::Candidate(candidate) => {
                if self.candidates.on_proof(cx, entry, seat) {
                    out.push(Output::Replay {
                        from: cx.chain.committee().host_of(seat),
                        candidate,
                    });
                }
            }
            proof => return self.fetcher.on_proof(cx, entry, seat).then_some(proof),
        }
        None
    }

    /// Sends the requests that are due.
    pub fn ask(&mut self, cx: Context, lag: Time, out: &mut Vec<Output>) {
        self.fetcher.ask(cx, lag, Message::WantProofs, out);
        let request = |entries: Vec<Entry>| {
            Message::WantCandidates(entries.iter().filter_map(Entry::signature).collect())
        };
        self.candidates.ask(cx, lag, request, out);
    }

    /// Writes the proofs of the batch's entries for the block at `height`, unless they are written already.
    pub fn save_proofs(&mut self, height: Height, batch: &Batch, out: &mut Vec<Output>) {
        batch.entries().iter().for_each(|entry| self.save_proof(height, entry, out));
    }

    /// As [`Pool::save_proofs`], for signatures that are to be confirmed.
    pub fn save_candidates(
        &mut self,
        height: Height,
        signatures: &[Signature],
        out: &mut Vec<Output>,
    ) {
        signatures.iter().for_each(|&each| self.save_proof(height, &Entry::Signature(each), out));
    }

    fn save_proof(&mut self, height: Height, entry: &Entry, out: &mut Vec<Output>) {
        if let Some(pooled) = self.checked.get_mut(entry).filter(|pooled| !pooled.saved) {
            pooled.saved = true;
            out.push(Output::Save(height, WalRecord::Proof(entry.clone(), pooled.proof.clone())));
        }
    }

    /// The log has gained `batch`. Saves its proofs as evidence, and drops the entries that no longer apply.
    pub fn on_installed(&mut self, cx: Context, batch: &Batch, out: &mut Vec<Output>) {
        self.save_proofs(cx.chain.height(), batch, out);
        // A command may have changed a nominee's key, and then no other member would take its acceptance.
        let has_command = batch.command().is_some();
        if has_command {
            let candidates = self.checked.values().filter_map(|pooled| pooled.proof.candidate());
            let closed = candidates.filter(|it| !cx.chain.is_open(it.signature));
            out.push(Output::Resubmit(closed.cloned().collect()));
        }
        self.checked.retain(|entry, pooled| match entry {
            _ if pooled.has_expired(self.date) => false,
            Entry::Accept(accept) if has_command && !accept.is_sealed(cx.chain) => false,
            entry => cx.chain.admits(entry).is_ok(),
        });
        // A record counts only for its own height, so the proofs that remain must be written again.
        self.checked.values_mut().for_each(|pooled| pooled.saved = false);
        self.bytes = [0; 2];
        let sizes = self.checked.values().map(|pooled| size(&pooled.proof));
        sizes.for_each(|bytes| self.bytes[size_class(bytes)] += bytes);
        self.holders.retain(|signature| self.checked.contains_key(&Entry::Signature(signature)));
        self.senders.retain(|signature| cx.chain.is_open(signature));
        self.awaited.retain(|&signature, _| cx.chain.is_open(signature));
        let signatures = self.checked.iter().filter(|(entry, _)| entry.signature().is_some());
        self.signatures_due = signatures.map(|(_, pooled)| pooled.due).min();
        self.fetcher.clear();
        self.candidates.forget(|entry, _| cx.chain.admits(entry).is_err());
    }

    /// The proofs of the signatures, which must outlast the pool.
    pub fn into_proofs(self) -> Vec<Proof> {
        self.checked.into_values().map(|it| it.proof).filter(|it| it.voucher().is_some()).collect()
    }

    pub fn next_tick(&self, now: Time) -> Option<Time> {
        let due = self.others().map(|pooled| pooled.due);
        let asks = [self.fetcher.next_tick(), self.candidates.next_tick()].into_iter().flatten();
        due.filter(|&due| now < due).chain(asks).chain(self.awaited.values().copied()).min()
    }
}

/// The nominees that have accepted their seats neither in the log nor among `entries`.
pub(crate) fn unaccepted_nominees<'a>(
    cx: Context,
    entries: impl Iterator<Item = &'a Entry> + Clone,
) -> impl Iterator<Item = HostId> {
    let waiting = cx.chain.nominees().iter().filter(|nominee| nominee.key.is_none());
    waiting.map(|nominee| nominee.host).filter(move |&host| !has_acceptance(entries.clone(), host))
}

fn has_acceptance<'a>(mut entries: impl Iterator<Item = &'a Entry>, host: HostId) -> bool {
    entries.any(|entry| matches!(entry, Entry::Accept(accept) if accept.host == host))
}

/// Whether the entry is of a kind that waits for others of its kind. See [`ACCEPTS_WAIT`].
fn can_wait(entry: &Entry) -> bool {
    matches!(entry, Entry::Accept(_) | Entry::Join(_))
}

fn size(proof: &Proof) -> usize {
    proof.candidate().map_or(0, |candidate| candidate.input.len())
}
