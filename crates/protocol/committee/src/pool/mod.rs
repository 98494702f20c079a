//! The entries that this member has checked for itself. It proposes, votes for and confirms no others.
//!
//! The pool keeps each entry's proof, which any other member can fetch and check. Whatever one correct
//! member proposes can therefore reach all of them, which is why a height can always be finished.

mod fetcher;
mod holders;
mod lateness;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use cordon_ledger::{
    BATCH_ENTRIES_MAX, Batch, Candidate, Command, Context, Entry, Height, HostId, Installed,
    ReplayedCandidate, Seat, Signature, Time, VerifiedVoucher, Voucher,
};

use crate::config::{
    ACCEPTS_WAIT, CANDIDATE_AWAITED_FOR, JOIN_SHARE, Limits, ORDER_AFTER, SMALL_INPUT_BYTES_MAX,
};
use crate::message::{Holds, Proof};
use crate::output::Output;
use crate::wal::WalRecord;
use fetcher::Fetcher;
use holders::Holders;

struct PoolEntry {
    proof: Proof,
    /// From this time on, the entry is reason enough to start a height.
    due: Time,
    /// The height of the log when the entry came.
    since: Height,
    /// Whether the proof has been written to the disk for the current height.
    saved: bool,
    /// Whether the other members can soon have the proof, because it is small or 2f+1 of them hold it.
    is_spread: bool,
    /// Until when a signature that has only a voucher waits for a candidate, before this member proposes it.
    awaits_candidate: Option<Time>,
    /// See [`cordon_ledger::Chain::expiry`].
    expires: Option<Time>,
}

impl PoolEntry {
    fn may_be_proposed(&self, date: Time) -> bool {
        self.is_spread && self.awaits_candidate.is_none() && !self.has_expired(date)
    }

    fn has_expired(&self, date: Time) -> bool {
        self.expires.is_some_and(|expires| expires <= date)
    }
}

#[derive(Default)]
pub(crate) struct Pool {
    limits: Limits,
    checked: BTreeMap<Entry, PoolEntry>,
    /// The total sizes of the candidates' inputs: the small ones, and then the large ones.
    bytes: [usize; 2],
    /// The earliest `due` of any signature.
    signatures_due: Option<Time>,
    /// The time since 1970, by this host's wall clock.
    pub date: Time,
    pub fetcher: Fetcher,
    pub holders: Holders,
    /// See [`crate::Member::inherit`]. The pool may not have these signatures' candidates yet.
    pub inherited: BTreeSet<Signature>,
}

impl Pool {
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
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
    pub fn has_candidate(&self, signature: Signature) -> bool {
        self.has(&Entry::Signature(signature))
    }

    pub fn len(&self) -> usize {
        self.checked.len()
    }

    pub fn has_room_for_a_candidate(&self, input_bytes: usize) -> bool {
        let candidates = self.checked.len() - self.others().count();
        candidates < self.limits.entries && self.bytes[size_class(input_bytes)] < self.limits.bytes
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

    pub fn is_large(&self, signature: Signature) -> bool {
        self.has_large(&Entry::Signature(signature))
    }

    pub fn has_large(&self, entry: &Entry) -> bool {
        self.proof(entry).is_some_and(|proof| size(proof) > SMALL_INPUT_BYTES_MAX)
    }

    pub fn is_spread(&self, signature: Signature) -> bool {
        self.may_propose(&Entry::Signature(signature))
    }

    /// Whether this member may be the first to put the entry in a batch or a list. It may follow
    /// another member's batch with any entry that it has.
    pub fn may_propose(&self, entry: &Entry) -> bool {
        self.checked.get(entry).is_some_and(|pooled| pooled.may_be_proposed(self.date))
    }

    pub fn set_spread(&mut self, signature: Signature) {
        self.checked.entry(Entry::Signature(signature)).and_modify(|it| it.is_spread = true);
    }

    /// Fetches the candidates that a member holds, and notes who holds those that this pool has or wants.
    pub fn on_holds(&mut self, cx: Context, from: HostId, holds: &Holds) {
        if let Some(seat) = cx.chain.committee().seat_of(from) {
            self.want_signatures(cx, seat, &holds.signatures);
        }
        for &signature in &holds.signatures {
            // The sender has dropped a candidate that was ordered since, even if it is open again.
            if self.has_or_wants(&Entry::Signature(signature))
                && cx.chain.ordered_in(signature) <= Some(holds.height)
            {
                self.add_holder(cx, signature, from);
            }
        }
    }

    pub fn add_holder(&mut self, cx: Context, signature: Signature, host: HostId) {
        self.holders.add(signature, host);
        if !self.is_spread(signature) && self.holders.are_quorum(signature, cx.chain.committee()) {
            self.set_spread(signature);
        }
    }

    /// The entry among `entries` that has been in the pool for longest.
    pub fn oldest<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> Option<&'a Entry> {
        entries.min_by_key(|&entry| self.checked.get(entry).map(|pooled| pooled.due))
    }

    /// Makes a batch of as many of `entries` as fit, taking first the signatures that most blocks have left
    /// out. Ages are counted in blocks because members would seldom agree on anything finer.
    pub fn select_oldest<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> Option<Batch> {
        Batch::select_by(entries, |signature| {
            self.checked.get(&Entry::Signature(signature)).map(|pooled| pooled.since)
        })
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.checked.keys()
    }

    /// Adds a signature, or gives a candidate to one that has only a voucher. Returns whether the candidate is new.
    pub fn admit(&mut self, cx: Context, replayed: ReplayedCandidate) -> bool {
        let (candidate, before) = (replayed.into_candidate(), self.checked.len());
        let entry = Entry::Signature(candidate.signature);
        if let Some(pooled) = self.checked.get_mut(&entry)
            && let Proof::Vouched(_, place @ None) = &mut pooled.proof
        {
            self.bytes[size_class(candidate.input.len())] += candidate.input.len();
            (*place, pooled.saved, pooled.awaits_candidate) = (Some(candidate), false, None);
            return true;
        }
        self.insert(cx, entry, Proof::Candidate(candidate));
        self.checked.len() > before
    }

    /// Adds a signature on a voucher, which is the only other way for one to enter. Returns whether it is new.
    pub fn admit_voucher(&mut self, cx: Context, voucher: VerifiedVoucher) -> bool {
        let (entry, before) = (Entry::Signature(voucher.signature()), self.checked.len());
        self.insert(cx, entry, Proof::Vouched(voucher.into_voucher(), None));
        self.checked.len() > before
    }

    /// Holds the signature back for a while, if it has only a voucher. Its candidate is probably being resubmitted.
    pub fn await_candidate(&mut self, cx: Context, signature: Signature) {
        let pooled = self.checked.get_mut(&Entry::Signature(signature));
        if let Some(pooled) = pooled.filter(|it| it.proof.candidate().is_none()) {
            pooled.awaits_candidate = Some(cx.now + CANDIDATE_AWAITED_FOR);
        }
    }

    pub fn stop_awaiting_candidates(&mut self, now: Time) {
        self.checked.values_mut().for_each(|it| _ = it.awaits_candidate.take_if(|at| *at <= now));
    }

    pub fn vouchers(&self) -> impl Iterator<Item = &Voucher> {
        self.checked.values().filter_map(|pooled| pooled.proof.voucher())
    }

    /// Adds an entry that is not a signature. The caller has checked its proof.
    pub fn admit_non_signature(&mut self, cx: Context, entry: Entry, proof: Proof) {
        assert!(entry.signature().is_none(), "a signature needs a replay");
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
        self.bytes[size_class(size(&proof))] += size(&proof);
        let is_spread = size(&proof) <= SMALL_INPUT_BYTES_MAX;
        let (since, saved) = (cx.chain.height(), false);
        self.checked.insert(
            entry,
            PoolEntry { proof, due, since, saved, is_spread, awaits_candidate: None, expires },
        );
    }

    /// The entries that this member would propose now. Acceptances and joins are left out until one of
    /// them is due, and then all of them go together.
    pub fn due(&self, cx: Context) -> impl Iterator<Item = &Entry> {
        let all =
            self.checked.iter().any(|(entry, pooled)| can_wait(entry) && pooled.due <= cx.now);
        let spread = self.checked.iter().filter(|(_, pooled)| pooled.may_be_proposed(self.date));
        spread.map(|(entry, _)| entry).filter(move |entry| all || !can_wait(entry))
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

    /// `seat` has sealed a list with these signatures, so it must have the candidate for each.
    pub fn want_signatures(&mut self, cx: Context, seat: Seat, signatures: &[Signature]) {
        signatures.iter().for_each(|&each| self.want_entry(cx, seat, &Entry::Signature(each)));
    }

    fn want_entry(&mut self, cx: Context, seat: Seat, entry: &Entry) {
        match self.checked.get_mut(entry) {
            // Another member has started a height for this entry, so waiting longer would gain nothing.
            Some(pooled) if entry.signature().is_none() => pooled.due = pooled.due.min(cx.now),
            Some(_) => {}
            None => self.fetcher.want(cx, seat, entry, self.limits.wanted_per_seat),
        }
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
        self.inherited.retain(|&signature| cx.chain.is_open(signature));
        let signatures = self.checked.iter().filter(|(entry, _)| entry.signature().is_some());
        self.signatures_due = signatures.map(|(_, pooled)| pooled.due).min();
        self.fetcher.clear();
    }

    /// Removes the candidates that cannot be proposed after the block. Those are the ones that are no
    /// longer open or whose reports no longer count, and all of them at a handover.
    pub fn give_up(
        &mut self,
        cx: Context,
        installed: &Installed,
        out: &mut Vec<Output>,
    ) -> Vec<Candidate> {
        self.save_proofs(installed.height, &installed.block.batch, out);
        let has_lost_a_report = |candidate: &Candidate| match installed.block.batch.command() {
            Some(&Command::Update { host, .. }) => candidate.reporters().any(|it| it == host),
            Some(_) => candidate.check_reporters(cx.chain).is_err(),
            None => false,
        };
        let taken = self.take_candidates(|it| {
            installed.successor.is_some()
                || !cx.chain.is_open(it.signature)
                || has_lost_a_report(it)
        });
        taken.iter().for_each(|it| self.await_candidate(cx, it.signature));
        taken
    }

    /// Removes the candidates that pass `test`. This leaves the pool's totals stale, so call
    /// [`Pool::on_installed`] afterwards if the pool is still to be used.
    pub fn take_candidates(&mut self, test: impl Fn(&Candidate) -> bool) -> Vec<Candidate> {
        let mut taken = Vec::new();
        self.checked.retain(|_, pooled| match &mut pooled.proof {
            Proof::Candidate(candidate) if test(candidate) => {
                taken.push(candidate.clone());
                false
            }
            // A voucher does not depend on the candidate's reports, and there may never be another.
            Proof::Vouched(_, candidate) => {
                taken.extend(candidate.take_if(|it| test(it)));
                true
            }
            _ => true,
        });
        taken
    }

    pub fn next_tick(&self, now: Time) -> Option<Time> {
        let due = self.others().map(|pooled| pooled.due);
        due.filter(|&due| now < due).chain(self.fetcher.next_tick()).min()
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

pub(crate) fn size_class(input_bytes: usize) -> usize {
    usize::from(input_bytes > SMALL_INPUT_BYTES_MAX)
}

fn size(proof: &Proof) -> usize {
    proof.candidate().map_or(0, |candidate| candidate.input.len())
}
