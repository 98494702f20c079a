//! Keeps a signature whose replays are unrepeatable out of the pool, until 2f+1 members have replayed it.
//!
//! Once a member has put a signature in a list or a batch, it may never be able to give that signature up. If
//! the other correct members could not reproduce the bug, silent traitors would then stop confirmation and the
//! log for good. So the member first *stages* the candidate, in memory only, and seals the fact that it has
//! replayed it. 2f+1 such seals are a [`Voucher`], with which any member can vote for the signature. A staged
//! candidate commits the member to nothing, and is dropped if no voucher comes.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{
    Candidate, Context, Digest, Installed, ReplayedCandidate, Seal, Seat, SecretKey, Signature,
    Time, VerifiedVoucher, Voucher,
};

use crate::config::{Limits, REPLAYED_SEALS_MAX, STAGED_FOR};
use crate::pool::size_class;

/// The loaded modules on which two correct hosts' replays of one input can differ.
#[derive(Clone, Default)]
pub struct Unrepeatable(pub BTreeSet<Digest>);

impl Unrepeatable {
    pub fn has(&self, cx: Context, signature: Signature) -> bool {
        let build = cx.chain.services().build(signature.build);
        build.is_some_and(|build| self.0.contains(&build.module.digest))
    }
}

pub(crate) struct Vouching {
    me: Seat,
    limits: Limits,
    staged: BTreeMap<Signature, ReplayedCandidate>,
    /// The total sizes of the staged inputs: the small ones, and then the large ones.
    bytes: [usize; 2],
    /// The signatures whose candidates have expired here, each with the time until which it is not fetched again.
    /// Members expire a candidate at different times, and would otherwise fetch it back from each other for ever.
    expired: BTreeMap<Signature, Time>,
    /// Each seat's seals, not checked yet, with the time at which each is forgotten. This member's own are
    /// for exactly the staged candidates.
    seals: Vec<BTreeMap<Signature, (Seal, Time)>>,
    /// The seats that have sent a false seal since the last block. Their later ones are ignored.
    forgers: Vec<Seat>,
    /// The last signature whose seal was repeated, so that all of them take turns.
    last_repeated: Option<Signature>,
}

impl Vouching {
    pub fn new(me: Seat, seats: usize, limits: Limits) -> Self {
        let (staged, bytes, expired, forgers, last_repeated) = Default::default();
        let seals = vec![BTreeMap::new(); seats];
        Self { me, limits, staged, bytes, expired, seals, forgers, last_repeated }
    }

    pub fn candidate(&self, signature: Signature) -> Option<&Candidate> {
        self.staged.get(&signature).map(ReplayedCandidate::candidate)
    }

    /// Whether another member's seal on `signature` is a reason to fetch its candidate.
    pub fn lacks(&self, signature: Signature) -> bool {
        !self.staged.contains_key(&signature) && !self.expired.contains_key(&signature)
    }

    pub fn has_room(&self, input_bytes: usize) -> bool {
        self.staged.len() < self.limits.entries
            && self.bytes[size_class(input_bytes)] < self.limits.bytes
    }

    /// Stages a candidate, and returns this member's seal on it. It is `None` if that signature is staged
    /// already. As in the pool, the limits turn away only submitters: members that were each full of different
    /// candidates could otherwise never agree on one.
    pub fn stage(
        &mut self,
        cx: Context,
        key: &SecretKey,
        replayed: ReplayedCandidate,
    ) -> Option<Seal> {
        let signature = replayed.candidate().signature;
        if self.staged.contains_key(&signature) {
            return None;
        }
        let statement = Voucher::statement(cx.chain, cx.chain.committee().epoch(), signature);
        let seal = key.seal(cx.chain.fleet().id(), &statement);
        let bytes = replayed.candidate().input.len();
        self.bytes[size_class(bytes)] += bytes;
        self.staged.insert(signature, replayed);
        self.seals[self.me.index()].insert(signature, (seal, cx.now + STAGED_FOR));
        Some(seal)
    }

    pub fn take(&mut self, signature: Signature) -> Option<ReplayedCandidate> {
        self.seals[self.me.index()].remove(&signature);
        let replayed = self.staged.remove(&signature)?;
        let bytes = replayed.candidate().input.len();
        self.bytes[size_class(bytes)] -= bytes;
        Some(replayed)
    }

    /// Notes another member's seal, unless it is for nothing staged here and that seat has sent too many.
    pub fn add_seal(&mut self, cx: Context, seat: Seat, signature: Signature, seal: Seal) {
        let seals = &mut self.seals[seat.index()];
        let has_room = seals.len() < self.limits.entries || self.staged.contains_key(&signature);
        if has_room && seat != self.me && !self.forgers.contains(&seat) {
            seals.insert(signature, (seal, cx.now + STAGED_FOR));
        }
    }

    /// The seats that say that they have replayed `signature`, with their seals.
    fn sealers(&self, signature: Signature) -> impl Iterator<Item = (Seat, Seal)> {
        let seats = (0..).map(Seat).zip(&self.seals);
        seats.filter_map(move |(seat, seals)| Some((seat, seals.get(&signature)?.0)))
    }

    /// The voucher, if 2f+1 of the seals are valid. They are checked one by one only if the batch fails.
    pub fn voucher(&mut self, cx: Context, signature: Signature) -> Option<VerifiedVoucher> {
        let (committee, epoch) = (cx.chain.committee(), cx.chain.committee().epoch());
        let gather = |vouching: &Self| {
            let quorum = committee.gather(vouching.sealers(signature))?;
            Some(Voucher { signature, epoch, quorum }.verify(cx.chain).ok())
        };
        gather(self)?.or_else(|| {
            let statement = Voucher::statement(cx.chain, epoch, signature);
            for (seat, seal) in Vec::from_iter(self.sealers(signature)) {
                if !cx.chain.verify_seal(committee.key_of(seat), &statement, seal) {
                    self.seals[seat.index()].remove(&signature);
                    self.forgers.push(seat);
                }
            }
            gather(self)?
        })
    }

    /// Forgets what has expired, and returns some of this member's seals, to be sent again in case they were lost.
    pub fn on_heartbeat(&mut self, now: Time) -> Vec<(Signature, Seal)> {
        let expired = self.seals[self.me.index()].iter().filter(|(_, (_, until))| *until <= now);
        for signature in Vec::from_iter(expired.map(|(&signature, _)| signature)) {
            self.take(signature);
            self.expired.insert(signature, now + 2 * STAGED_FOR);
        }
        self.expired.retain(|_, until| now < *until);
        self.seals.iter_mut().for_each(|seals| seals.retain(|_, (_, until)| now < *until));
        let own =
            self.seals[self.me.index()].iter().map(|(&signature, &(seal, _))| (signature, seal));
        let (sent, unsent): (Vec<_>, Vec<_>) = own.partition(|it| Some(it.0) <= self.last_repeated);
        let repeated = Vec::from_iter(unsent.into_iter().chain(sent).take(REPLAYED_SEALS_MAX));
        self.last_repeated = repeated.last().map(|it| it.0);
        repeated
    }

    /// Drops what the block has closed or spoiled. Returns the candidates that it has ordered on other
    /// members' vouchers, which are evidence from now on.
    pub fn on_installed(&mut self, cx: Context, installed: &Installed) -> Vec<Candidate> {
        let ordered = installed.block.batch.signatures().filter_map(|it| self.take(it));
        let evidence = Vec::from_iter(ordered.map(ReplayedCandidate::into_candidate));
        let is_spoiled = |it: &&ReplayedCandidate| {
            !cx.chain.is_open(it.candidate().signature) || !it.is_still_backed(cx.chain)
        };
        let spoiled = self.staged.values().filter(is_spoiled);
        for signature in Vec::from_iter(spoiled.map(|it| it.candidate().signature)) {
            self.take(signature);
        }
        self.seals.iter_mut().for_each(|seals| seals.retain(|&it, _| cx.chain.is_open(it)));
        self.forgers.clear();
        evidence
    }
}
