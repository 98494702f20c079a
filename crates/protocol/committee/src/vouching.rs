//! Keeps a signature out of the pool until 2f+1 members have replayed it.
//!
//! Once a member has put a signature in a list or a batch, it may never be able to give that signature up. If
//! the other correct members could not reproduce the bug, silent traitors would then stop confirmation and the
//! log for good. So the member first *stages* the candidate: it syncs it, and seals the fact that it has
//! replayed it. 2f+1 such seals are a [`Voucher`], with which any member can vote for the signature.
//!
//! A staged candidate commits the member to nothing, and leaves its memory if no voucher comes. It stays on the
//! disk as evidence, because traitors can complete the voucher in secret and show it later.

use std::collections::BTreeMap;

use cordon_ledger::{
    Candidate, Context, Entry, Installed, ReplayedCandidate, Seal, Seat, SecretKey, Signature,
    Time, VerifiedVoucher, Voucher,
};

use crate::config::{
    LEAVER_NEEDED_AFTER, Limits, REPLAYED_SEALS_MAX, STAGE_EVERY, STAGED_FOR, STAGED_MAX,
    list_resend_wait, long_repeat_delay, size_class, update_delay,
};
use crate::message::{Message, Proof};
use crate::output::Output;
use crate::wal::WalRecord;

/// A signature for which this member has written a candidate in this term.
struct Staged {
    /// It is `None` once it has expired, or has made room for a newer one.
    replayed: Option<ReplayedCandidate>,
    /// This member's part of the voucher, once the candidate is synced.
    seal: Option<Seal>,
    input_bytes: u32,
    since: Time,
    /// Until when the candidate is kept and the seal is repeated.
    until: Time,
    /// Whether an earlier candidate of this term has failed to get a voucher.
    has_failed: bool,
}

pub(crate) struct Vouching {
    me: Seat,
    pub lag: Time,
    limits: Limits,
    staged: BTreeMap<Signature, Staged>,
    /// The total sizes of the inputs in `staged`: the small ones, and then the large ones.
    bytes: [usize; 2],
    /// The signatures that no sync covers yet, and those of the sync that is under way.
    unsynced: Vec<Signature>,
    syncing: Option<Vec<Signature>>,
    /// When the next sync may begin. See [`STAGE_EVERY`].
    sync_from: Time,
    /// Each other seat's seals, not checked yet, with the time at which each is forgotten.
    seals: Vec<BTreeMap<Signature, (Seal, Time)>>,
    /// The seats that have sent a false seal since the last block. Their later ones are ignored.
    forgers: Vec<Seat>,
    /// When to send seals again, in case they were lost, and how often that has been done since the last progress.
    repeat: Option<(Time, u32)>,
    /// The last signature whose seal was repeated, so that all of them take turns.
    last_repeated: Option<Signature>,
}

impl Vouching {
    pub fn new(me: Seat, seats: usize, limits: Limits) -> Self {
        let (staged, bytes, unsynced, syncing, sync_from, forgers, repeat, last_repeated) =
            Default::default();
        let seals = vec![BTreeMap::new(); seats];
        Self {
            me,
            lag: Time::ZERO,
            limits,
            staged,
            bytes,
            unsynced,
            syncing,
            sync_from,
            seals,
            forgers,
            repeat,
            last_repeated,
        }
    }

    pub fn replayed(&self, signature: Signature) -> Option<&ReplayedCandidate> {
        self.staged.get(&signature)?.replayed.as_ref()
    }

    /// Whether this member has staged the signature in this term, even if it has dropped the candidate since.
    /// Members drop one at different times, and must not fetch it back from each other for ever.
    pub fn has_staged(&self, signature: Signature) -> bool {
        self.staged.contains_key(&signature)
    }

    /// Whether the signature has been staged for longer than 2f+1 prompt members take to vouch for it.
    pub fn is_stuck(&self, cx: Context, signature: Signature) -> bool {
        let wait = cx.chain.fleet().genesis().round_trip + LEAVER_NEEDED_AFTER;
        self.staged
            .get(&signature)
            .is_some_and(|it| it.replayed.is_some() && it.since + wait <= cx.now)
    }

    /// How many candidates wait for a voucher.
    pub fn waiting(&self) -> usize {
        self.staged.values().filter(|it| it.replayed.is_some()).count()
    }

    /// The candidates that the end of the term has caught at their first attempt. The host submits those to the next
    /// committee. If it did so with the rest, each term would add submitters of an input that few can reproduce.
    pub fn into_candidates(self) -> Vec<Candidate> {
        let fresh = self.staged.into_values().filter(|it| !it.has_failed);
        fresh.filter_map(|it| it.replayed).map(ReplayedCandidate::into_candidate).collect()
    }

    pub fn input_bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    /// Stages a candidate. The oldest make room for it, so candidates that never get a voucher keep no other out.
    pub fn stage(&mut self, cx: Context, replayed: ReplayedCandidate, out: &mut Vec<Output>) {
        let (signature, bytes) = (replayed.candidate().signature, replayed.candidate().input.len());
        if self.replayed(signature).is_some() {
            return;
        }
        let class = size_class(bytes);
        let is_of_class = |it: &ReplayedCandidate| size_class(it.candidate().input.len()) == class;
        while self.bytes[class] >= self.limits.bytes
            && let Some(oldest) = self.oldest(|it| it.replayed.as_ref().is_some_and(is_of_class))
        {
            self.drop_candidate(oldest);
        }
        // One candidate on the disk serves every voucher of this term.
        let has_failed = self.has_staged(signature);
        if !has_failed {
            out.push(Output::Stage(cx.chain.committee().epoch(), replayed.candidate().clone()));
            if self.staged.len() >= STAGED_MAX {
                self.oldest(|_| true).into_iter().for_each(|oldest| _ = self.take(oldest));
            }
        }
        self.bytes[class] += bytes;
        let (replayed, until) = (Some(replayed), cx.now + STAGED_FOR);
        let (seal, input_bytes, since) = (None, bytes as u32, cx.now);
        self.staged
            .insert(signature, Staged { replayed, seal, input_bytes, since, until, has_failed });
        self.syncing.iter_mut().for_each(|syncing| syncing.retain(|&it| it != signature));
        self.unsynced.push(signature);
    }

    fn oldest(&self, test: impl Fn(&Staged) -> bool) -> Option<Signature> {
        self.staged.iter().filter(|it| test(it.1)).min_by_key(|it| it.1.until).map(|it| *it.0)
    }

    fn drop_candidate(&mut self, signature: Signature) -> Option<ReplayedCandidate> {
        let replayed = self.staged.get_mut(&signature)?.replayed.take()?;
        let bytes = replayed.candidate().input.len();
        self.bytes[size_class(bytes)] -= bytes;
        Some(replayed)
    }

    /// Forgets the signature, and returns its candidate.
    pub fn take(&mut self, signature: Signature) -> Option<ReplayedCandidate> {
        let replayed = self.drop_candidate(signature);
        self.staged.remove(&signature);
        self.seals.iter_mut().for_each(|seals| _ = seals.remove(&signature));
        replayed
    }

    /// Returns whether a sync is due. If so, the caller must ask for one, and call [`Vouching::on_synced`] after it.
    pub fn needs_sync(&mut self, now: Time) -> bool {
        let is_due = self.next_sync().is_some_and(|at| at <= now);
        if is_due {
            (self.syncing, self.sync_from) = (
                Some(std::mem::take(&mut self.unsynced)),
                now + STAGE_EVERY + update_delay(self.lag),
            );
        }
        is_due
    }

    fn next_sync(&self) -> Option<Time> {
        (self.syncing.is_none() && !self.unsynced.is_empty()).then_some(self.sync_from)
    }

    /// Seals the signatures whose candidates are now on the disk, tells the other members, and returns them.
    pub fn on_synced(
        &mut self,
        cx: Context,
        key: &SecretKey,
        out: &mut Vec<Output>,
    ) -> Vec<Signature> {
        let mut seals = Vec::new();
        for signature in self.syncing.take().unwrap_or_default() {
            if let Some(staged) = self.staged.get_mut(&signature) {
                let seal =
                    key.seal(cx.chain.fleet().id(), &Voucher::statement(cx.chain, signature));
                seals.push((signature, *staged.seal.insert(seal), staged.input_bytes));
            }
        }
        for seals in seals.chunks(REPLAYED_SEALS_MAX) {
            out.push(Output::to_others(cx, Message::replayed(cx, seals)));
            self.on_progress(cx);
        }
        seals.into_iter().map(|it| it.0).collect()
    }

    /// There is a new seal or voucher. Seals are repeated promptly again, so that members which lack a backlog learn of it.
    pub fn on_progress(&mut self, cx: Context) {
        let at = cx.now + repeat_wait(cx, self.lag, 0);
        self.repeat = Some((self.repeat.map_or(at, |it| it.0.min(at)), 0));
    }

    /// Notes another member's seal, unless it is for nothing staged here and that seat has sent too many.
    pub fn add_seal(&mut self, cx: Context, seat: Seat, signature: Signature, seal: Seal) {
        let seals = &mut self.seals[seat.index()];
        let has_room = seals.len() < STAGED_MAX || self.staged.contains_key(&signature);
        if has_room && seat != self.me && !self.forgers.contains(&seat) {
            seals.insert(signature, (seal, cx.now + STAGED_FOR));
        }
    }

    /// The seats that say that they have replayed `signature`, with their seals.
    pub fn sealers(&self, signature: Signature) -> impl Iterator<Item = (Seat, Seal)> {
        let own = self.staged.get(&signature).and_then(|it| Some((self.me, it.seal?)));
        let seats = (0..).map(Seat).zip(&self.seals);
        seats.filter_map(move |(seat, seals)| Some((seat, seals.get(&signature)?.0))).chain(own)
    }

    /// The voucher, if 2f+1 of the seals are valid. They are checked one by one only if their aggregate fails.
    pub fn voucher(&mut self, cx: Context, signature: Signature) -> Option<VerifiedVoucher> {
        let committee = cx.chain.committee();
        let gather = |vouching: &Self| {
            let quorum = committee.gather(vouching.sealers(signature))?;
            let voucher = Voucher::aggregate(cx.chain, signature, &quorum);
            Some(voucher.and_then(|it| it.verify(cx.chain).ok()))
        };
        gather(self)?.or_else(|| {
            let statement = Voucher::statement(cx.chain, signature);
            for (seat, seal) in Vec::from_iter(self.sealers(signature)) {
                if !cx.chain.verify_seal(committee.key_of(seat), &statement, seal) {
                    self.seals[seat.index()].clear();
                    self.forgers.push(seat);
                }
            }
            gather(self)?
        })
    }

    /// Forgets what has expired. No candidate does while the member sees no quorum, since no voucher can be made then.
    pub fn expire(&mut self, now: Time, sees_quorum: bool) {
        let kept = self.staged.values_mut().filter(|it| !sees_quorum && it.replayed.is_some());
        kept.for_each(|staged| staged.until = now + STAGED_FOR);
        let expired = self.staged.iter().filter(|(_, it)| it.until <= now && it.replayed.is_some());
        for signature in Vec::from_iter(expired.map(|it| *it.0)) {
            self.drop_candidate(signature);
        }
        self.seals.iter_mut().for_each(|seals| seals.retain(|_, (_, until)| now < *until));
    }

    /// Sends one message of seals again, if that is due.
    pub fn repeat(&mut self, cx: Context, out: &mut Vec<Output>) {
        let Some((_, repeats)) = self.repeat.take_if(|it| it.0 <= cx.now) else { return };
        let live = self.staged.iter().filter(|it| cx.now < it.1.until);
        self.repeat = live
            .clone()
            .next()
            .map(|_| (cx.now + repeat_wait(cx, self.lag, repeats + 1), repeats + 1));
        let overdue = live.filter(|it| it.1.since + repeat_wait(cx, self.lag, 0) <= cx.now);
        let own =
            overdue.filter_map(|(&signature, it)| Some((signature, it.seal?, it.input_bytes)));
        let (sent, unsent): (Vec<_>, Vec<_>) = own.partition(|it| Some(it.0) <= self.last_repeated);
        let seals = Vec::from_iter(unsent.into_iter().chain(sent).take(REPLAYED_SEALS_MAX));
        self.last_repeated = seals.last().map(|it| it.0);
        if !seals.is_empty() {
            out.push(Output::to_others(cx, Message::replayed(cx, &seals)));
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.repeat.map(|it| it.0).into_iter().chain(self.next_sync()).min()
    }

    /// Drops what the block has closed or spoiled. A candidate that it has ordered on other members' voucher is
    /// evidence from now on, and the host carries one that an upgrade has overtaken to the new build.
    pub fn on_installed(&mut self, cx: Context, installed: &Installed, out: &mut Vec<Output>) {
        let batch = &installed.block.batch;
        for replayed in batch.signatures().filter_map(|it| self.take(it)) {
            let entry = Entry::Signature(replayed.candidate().signature);
            let proof = Proof::Candidate(replayed.into_candidate());
            out.push(Output::Save(installed.height, WalRecord::Proof(entry, proof)));
        }
        self.forgers.clear();
        if batch.command().is_none() {
            return;
        }
        let closed =
            Vec::from_iter(self.staged.keys().copied().filter(|&it| !cx.chain.is_open(it)));
        let closed = closed.into_iter().filter_map(|it| self.take(it));
        out.push(Output::Resubmit(closed.map(ReplayedCandidate::into_candidate).collect()));
        // The other members would refuse such a candidate, so this one must take another from the submitter.
        let is_spoiled =
            |&it: &Signature| self.replayed(it).is_some_and(|it| !it.is_still_backed(cx.chain));
        for signature in Vec::from_iter(self.staged.keys().copied().filter(is_spoiled)) {
            self.drop_candidate(signature);
        }
    }
}

/// With f members silent a voucher needs every seal, and those take only one way, so they are repeated sooner than lists.
fn repeat_wait(cx: Context, lag: Time, repeats: u32) -> Time {
    list_resend_wait(cx.chain.fleet().genesis().round_trip / 2, repeats) + long_repeat_delay(lag)
}
