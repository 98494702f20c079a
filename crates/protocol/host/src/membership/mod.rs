//! This host's seat on the committee: taking it, voting from it and giving it up. (Which hosts
//! belong to the fleet is the ledger's concern.)
//!
//! A [`Member`] does the voting, and lives for one term. This module keeps what outlasts a member:
//! the keys ([`term_keys`]), the age of the term ([`term_clock`]), the unordered signatures
//! ([`Custody`]), and what a restart found on the disk for a member that does not exist yet.

mod balance;
mod term_clock;
mod term_keys;
mod witness_count;

use std::collections::BTreeMap;

use cordon_committee::{Custody, Limits, Member, Message, Output, TermSetup, WalRecord};
use cordon_intake::Seated;
use cordon_ledger::{
    Context, Entry, Epoch, Height, HostId, Installed, RateLimiter, ReplayedCandidate, SecretKey,
    Signature, Time,
};

use crate::interface::{Action, Presence, TermAge};
use crate::limits::{JOIN_COST, JOINS_BURST};
use crate::outbox::{AfterSync, Outbox};
use balance::Balance;
pub(crate) use balance::CALL_FOR_SEATS;
use term_clock::TermClock;
pub(crate) use term_keys::{Succession, TermKeys};
use witness_count::WitnessCount;

/// What a restart found on the disk for this host's member. It is held back until the host is sure
/// of its log.
pub(crate) struct SavedWork {
    /// The proofs, votes and locks for each height that the log has not reached.
    pub wal_records: BTreeMap<Height, Vec<WalRecord>>,
    pub custody: Custody,
}

pub(crate) struct Membership {
    /// Present while this host holds a seat, has the key for it and is sure of its log.
    member: Option<Member>,
    custody: Custody,
    /// The epoch of the last term that this host has begun, with or without a seat.
    begun: Option<Epoch>,
    keys: TermKeys,
    witnesses: WitnessCount,
    /// The height at which this nominee has asked for a sync of its log, and whether that is done.
    log_sync: Option<(Height, bool)>,
    balance: Balance,
    clock: TermClock,
    limits: Limits,
    /// See [`SavedWork::wal_records`].
    wal_records: BTreeMap<Height, Vec<WalRecord>>,
    /// Members that were caught lying in this host's last term, until it begins the next.
    known_traitors: Vec<HostId>,
    /// The time since 1970 at which the host's own clock read zero.
    date_at_zero: Time,
    /// See [`crate::Input::Lag`].
    pub lag: Time,
    /// Limits the time that is spent on requests to join, which any host may send.
    joins: RateLimiter,
}

impl Membership {
    pub fn new(
        cx: Context,
        keys: TermKeys,
        limits: Limits,
        term_age: TermAge,
        saved: SavedWork,
    ) -> Self {
        Self {
            member: None,
            custody: saved.custody,
            begun: None,
            keys,
            witnesses: WitnessCount::default(),
            log_sync: None,
            balance: Balance::default(),
            clock: TermClock::new(cx, term_age),
            limits,
            wal_records: saved.wal_records,
            known_traitors: Vec::new(),
            date_at_zero: Time::ZERO,
            lag: Time::ZERO,
            joins: RateLimiter::new(JOINS_BURST),
        }
    }

    pub fn member(&self) -> Option<&Member> {
        self.member.as_ref()
    }

    pub fn member_mut(&mut self) -> Option<&mut Member> {
        self.member.as_mut()
    }

    pub fn keys(&self) -> &TermKeys {
        &self.keys
    }

    pub fn keys_mut(&mut self) -> &mut TermKeys {
        &mut self.keys
    }

    /// How many entries the member has checked that are not in the log yet.
    pub fn pending(&self) -> usize {
        self.member().map_or(0, Member::pending)
    }

    /// How many confirmed signatures this member could not bring to the log after a power cut. Until
    /// a signature is ordered only members keep its candidate, so a lost disk could be the last copy.
    pub fn unordered_candidates_missing(&self, cx: Context) -> usize {
        if !cx.chain.committee().has(cx.me) {
            return 0;
        }
        let is_synced = |signature| self.member().is_some_and(|it| it.has_synced(signature));
        // A signature is barred once its candidate is lost for good, and no host enforces it then.
        let is_barred = |it| cx.chain.services().ruling(it).is_some_and(|it| it.is_revoked);
        cx.confirmed.iter(cx.chain).filter(|&(it, _)| !is_synced(it) && !is_barred(it)).count()
    }

    /// The key with which to attest this host's height. There is none if the host may have helped to
    /// certify a handover, because the next committee may have saved more since. Nor is there
    /// while it [awaits a confirmation](Custody::awaits_confirmation).
    pub fn attestation_key(&self, cx: Context) -> Option<SecretKey> {
        let still_in_office = cx.chain.nominees().is_empty()
            || self.member().is_some_and(|member| !member.may_have_handed_over(cx));
        (still_in_office && !self.custody.awaits_confirmation(cx))
            .then(|| self.keys.seat(cx))?
            .map(|(_, key)| key)
    }

    /// See [`Member::may_lack_a_certificate`]. Such a member attests no height, and its beats say so.
    pub fn is_in_doubt(&self, cx: Context) -> bool {
        self.member().is_some_and(|member| member.may_lack_a_certificate(cx))
    }

    /// The signatures that this host may have sealed from its present seat, and that its log lacks.
    pub fn may_have_sealed(&self, cx: Context) -> Vec<Signature> {
        self.custody.may_have_sealed(cx, self.member())
    }

    pub fn on_message(
        &mut self,
        cx: Context,
        from: HostId,
        message: Message,
        out: &mut Vec<Output>,
    ) {
        match &mut self.member {
            Some(member) => member.on_message(cx, from, message, out),
            None => self.custody.on_message(cx, self.limits, (from, message), out),
        }
    }

    /// Takes a candidate that this host has checked and replayed.
    pub fn admit(
        &mut self,
        cx: Context,
        from: HostId,
        replayed: ReplayedCandidate,
        out: &mut Vec<Output>,
    ) {
        match &mut self.member {
            Some(member) => member.admit(cx, from, replayed, out),
            None => self.custody.admit(cx, replayed, out),
        }
    }

    pub fn on_copies_synced(&mut self, cx: Context, synced: Vec<Signature>, out: &mut Vec<Output>) {
        self.custody.on_synced(cx, synced, out);
    }

    pub fn set_date(&mut self, now: Time, date: Time) {
        self.date_at_zero = date.saturating_sub(now);
    }

    /// The time since 1970, by this host's wall clock.
    pub fn date(&self, now: Time) -> Time {
        self.date_at_zero + now
    }

    pub fn on_term_age(&mut self, cx: Context, from: HostId, age: TermAge, out: &mut Vec<Action>) {
        self.clock.on_claim(cx, from, age, out);
    }

    /// Passes on an entry from an operator or a nominee, or a request to join from any host.
    pub fn on_submit(&mut self, cx: Context, from: HostId, entry: Entry, out: &mut Vec<Output>) {
        let allowed = if entry.is_join() {
            self.joins.admit(cx.now, JOIN_COST)
        } else {
            from.as_operator().is_some() || cx.chain.awaits(from)
        };
        if allowed && let Some(member) = &mut self.member {
            member.submit(cx, from, entry, out);
        }
    }

    /// If this host is a nominee that `may_accept`, it does, unless the fleet needs it as a witness. It first
    /// syncs its log, which also shows that its disk is neither full nor hung.
    pub fn answer_nomination(&mut self, cx: Context, may_accept: bool, out: &mut Outbox) {
        if !may_accept {
            (self.witnesses, self.log_sync) = Default::default();
            return self.keys.put_off_acceptance();
        }
        let &mut (_, is_synced) = self.log_sync.get_or_insert_with(|| {
            out.sync(AfterSync::Nominated(cx.chain.height()));
            (cx.chain.height(), false)
        });
        if self.witnesses.is_enough(cx, &mut out.actions) {
            self.keys.accept_nomination(cx, is_synced, &mut out.actions);
        } else {
            self.keys.put_off_acceptance();
        }
    }

    pub fn on_log_synced(&mut self, height: Height) {
        self.log_sync.iter_mut().for_each(|(asked_at, is_done)| *is_done |= *asked_at == height);
    }

    /// `from` has answered a recovery query, and so is running.
    pub fn on_present(&mut self, cx: Context, from: HostId, nonce: u64, presence: &Presence) {
        if !presence.paused || cx.chain.committee().has(from) {
            self.witnesses.on_answer(cx, from);
        }
        if nonce == CALL_FOR_SEATS && presence.ready && !presence.paused {
            self.balance.on_answer(cx.now, from);
        }
    }

    pub fn has_begun_term(&self, cx: Context) -> bool {
        self.begun == Some(cx.chain.committee().epoch())
    }

    /// Takes this host's seat, if it has one and the key for it. With a key from before its start,
    /// the host may have forgotten prevotes up to the height `may_have_voted_through`.
    pub fn begin_term(
        &mut self,
        cx: Context,
        may_have_voted_through: Height,
        out: &mut Vec<Output>,
    ) {
        self.begun = Some(cx.chain.committee().epoch());
        let wal_records = self.wal_records.remove(&cx.chain.height().next()).unwrap_or_default();
        let known_traitors = std::mem::take(&mut self.known_traitors);
        let seat = self.keys.seat(cx);
        let inherited = self.custody.begin_term(cx, seat.is_some(), out);
        self.member = seat.map(|(seat, key)| {
            let may_have_voted_through =
                if self.keys.is_old(&key) { may_have_voted_through } else { Height(0) };
            let term =
                TermSetup { seat, key, may_have_voted_through, limits: self.limits, inherited };
            let mut member = Member::new(cx, term, wal_records, out);
            // Otherwise a traitor would be forgotten whenever another seat changed hands first.
            member.inherit_convicts(cx, known_traitors);
            member
        });
    }

    /// Erases the keys of past terms after a sync. Until the handover is durable on this disk, a
    /// restart could need them again.
    pub fn erase_expired_keys(&mut self, cx: Context, out: &mut Outbox) {
        let expired = self.keys.take_expired(cx);
        if !expired.is_empty() {
            out.sync(AfterSync::Erase(expired));
        }
    }

    /// Moves the member on to the next height, or ends it at a handover.
    pub fn on_installed(&mut self, cx: Context, installed: &Installed, out: &mut Vec<Output>) {
        self.clock.follow_log(cx);
        self.wal_records.remove(&installed.height);
        self.custody.on_installed(cx, installed, out);
        if let Some(member) = self.member.take_if(|_| installed.successor.is_some()) {
            self.known_traitors = member.convicts(&installed.committee);
            let unordered = member.retire(cx, Some(installed), out);
            self.custody.keep(cx, unordered, out);
        } else if let Some(member) = &mut self.member {
            let wal_records = self.wal_records.remove(&installed.height.next()).unwrap_or_default();
            member.on_installed(cx, installed, wal_records, out);
        }
    }

    /// The log has skipped to a checkpoint, so the term must be begun again.
    pub fn on_skipped(&mut self, cx: Context, out: &mut Outbox) {
        self.begun = None;
        out.cancel_vote_syncs();
        self.wal_records.retain(|&height, _| height > cx.chain.height());
        self.custody.on_skipped(cx, &mut out.committee);
        if let Some(member) = self.member.take() {
            let unordered = member.retire(cx, None, &mut out.committee);
            self.custody.keep(cx, unordered, &mut out.committee);
        }
    }

    /// Has the member propose a checkpoint, if the log is due for one.
    pub fn propose_checkpoint(&mut self, cx: Context, out: &mut Vec<Output>) {
        if let Some(member) = &mut self.member
            && let Some(checkpoint) = cx.chain.due_checkpoint()
        {
            member.submit(cx, cx.me, Entry::Checkpoint(checkpoint), out);
        }
    }

    /// Lets the member do all that it can. `has_all_evidence` says whether this host has replayed
    /// and saved the candidate of every signature in the log.
    pub fn advance(&mut self, cx: Context, has_all_evidence: bool, out: &mut Outbox) {
        self.clock.advance(cx, self.member.is_some(), &mut out.actions);
        if let Some(member) = &mut self.member {
            member.set_clocks(self.clock.age(cx.now), self.date_at_zero + cx.now);
            member.lag = self.lag;
            let remedy = self.balance.remedy(cx, member.lacks_substitute(), &mut out.actions);
            member.set_remedy(remedy);
            member.set_has_all_evidence(has_all_evidence);
            member.advance(cx, &mut out.committee);
        }
        self.custody.advance(cx, &mut out.committee);
    }

    pub fn next_tick(&self) -> Option<Time> {
        let member = self.member().map(Member::next_tick);
        let copies = self.custody.next_tick();
        let (keys, witnesses) = (self.keys.next_tick(), self.witnesses.next_tick());
        [member, copies, keys, witnesses, self.clock.next_tick()].into_iter().flatten().min()
    }
}

impl Seated for Membership {
    fn takes_candidate(&self, from: Option<HostId>, signature: Signature, bytes: usize) -> bool {
        self.member().is_some_and(|member| member.takes_candidate(from, signature, bytes))
    }

    fn has_pooled(&self, signature: Signature) -> bool {
        self.member().is_some_and(|member| member.has_pooled(signature))
    }
}
