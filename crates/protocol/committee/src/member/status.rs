//! What the host can ask about its member. Nothing here changes any state.

use cordon_ledger::{Candidate, Context, HostId, Round, Signature};

use super::Member;
use crate::config::DOUBT_AFTER;

impl Member {
    /// Whether the pool has room for a candidate with an input of this size, or has its signature already.
    pub fn takes_candidate(
        &self,
        from: Option<HostId>,
        signature: Signature,
        bytes: usize,
    ) -> bool {
        self.pool.has_room_for_a_candidate(from, bytes) || self.pool.has_signature(signature)
    }

    /// Whether this member has replayed a candidate for the signature, and has it staged, or pooled on a fresh voucher.
    pub fn has_pooled(&self, signature: Signature) -> bool {
        (self.pool.has_replayed(signature) && self.pool.has_fresh(signature))
            || self.vouching.replayed(signature).is_some()
    }

    /// Whether the pool has the signature, and its voucher is synced to the disk.
    pub fn has_synced(&self, signature: Signature) -> bool {
        self.confirmer.has_synced(signature)
    }

    /// The total size of the inputs that this member has in its memory.
    pub fn input_bytes(&self) -> usize {
        self.pool.input_bytes() + self.vouching.input_bytes()
    }

    /// Whether every list that this member begins from now on will have the signature.
    pub(crate) fn has_durable(&self, signature: Signature) -> bool {
        self.confirmer.durable().contains(&signature)
    }

    /// Every unordered signature that this member may have sealed, as far as its disk shows.
    pub(crate) fn may_have_sealed(&self) -> impl Iterator<Item = Signature> {
        self.confirmer.may_have_sealed()
    }

    pub fn candidate(&self, signature: Signature) -> Option<&Candidate> {
        self.pool.candidate(signature)
    }

    /// How many entries in the pool are waiting for a block.
    pub fn pending(&self) -> usize {
        self.pool.len() - self.pool.expired()
    }

    /// How many candidates are waiting for a voucher.
    pub fn staged(&self) -> usize {
        self.vouching.waiting()
    }

    pub fn round(&self) -> Round {
        self.agreement.round()
    }

    /// Whether this member is the leader of its current round.
    pub fn leads(&self) -> bool {
        self.agreement.leads()
    }

    /// Whether this member has voted on the next block.
    pub fn has_voted(&self) -> bool {
        self.agreement.has_voted()
    }

    /// Whether this member has precommitted a block that completes the next committee. That block may
    /// have been certified without this member hearing of it, and the next committee may be at work.
    pub fn may_have_handed_over(&self, cx: Context) -> bool {
        self.agreement.locked().is_some_and(|batch| self.crossing.hands_over(cx, batch))
    }

    /// Whether a member that has gone silent may have completed a certificate with this one's seal. A member that is
    /// still heard would have passed it on, so a committee that is only slow raises no doubt.
    pub fn may_lack_a_certificate(&self, cx: Context) -> bool {
        let wait = DOUBT_AFTER + self.lag;
        self.confirmer.is_overdue(cx, wait)
            && cx.chain.committee().seats().any(|seat| self.peers.last_heard(seat) + wait <= cx.now)
    }

    /// Whether 2f+1 members, this one included, have been heard from lately.
    pub fn sees_quorum(&self, cx: Context) -> bool {
        let committee = cx.chain.committee();
        committee.seats().filter(|&seat| self.peers.is_present(cx.now, seat)).count()
            >= committee.quorum()
    }
}
