//! How a signature gets into a member's pool, which is always on a voucher. [`crate::vouching`] says why.

use cordon_ledger::{
    BATCH_ENTRIES_MAX, BackedCandidate, Context, Entry, Height, HostId, ReplayedCandidate, Seal,
    Seat, Signature, VerifiedVoucher,
};

use super::Member;
use crate::config::{PROOFS_PER_ASK_MAX, REPLAYED_SEALS_MAX};
use crate::message::{Message, Proof};
use crate::output::Output;

impl Member {
    /// Takes a candidate that this host has just checked and replayed.
    pub fn admit(
        &mut self,
        cx: Context,
        from: HostId,
        replayed: ReplayedCandidate,
        out: &mut Vec<Output>,
    ) {
        let signature = replayed.candidate().signature;
        if !cx.chain.is_open(signature) {
            return out.push(Output::Resubmit(vec![replayed.into_candidate()]));
        }
        if !replayed.is_still_backed(cx.chain) {
            return;
        }
        self.pool.senders.add(signature, from);
        self.pool.candidates.on_checked(&Entry::Signature(signature));
        if !self.pool.has_fresh(signature) {
            self.pool.attach(cx, replayed.candidate().clone());
            self.vouching.stage(cx, replayed, out);
        } else if self.pool.admit_candidate(cx, replayed, out) {
            self.confirmer.on_pooled(signature);
        }
    }

    pub(super) fn on_replayed_seals(
        &mut self,
        cx: Context,
        seat: Seat,
        seals: Vec<(Signature, Option<Height>, Seal, u32)>,
    ) {
        for (signature, last_ordered, seal, bytes) in seals.into_iter().take(REPLAYED_SEALS_MAX) {
            if cx.chain.is_open(signature) && cx.chain.ordered_in(signature) == last_ordered {
                if !self.vouching.has_staged(signature) {
                    self.pool.want_candidate(cx, seat, signature);
                    self.pool.candidates.on_size(
                        &Entry::Signature(signature),
                        seat,
                        bytes as usize,
                    );
                }
                if !self.pool.has_fresh(signature) {
                    self.vouching.add_seal(cx, seat, signature, seal);
                    self.count_seals(cx, signature);
                }
            }
        }
    }

    /// Makes the voucher, if this member has enough seals.
    pub(super) fn count_seals(&mut self, cx: Context, signature: Signature) {
        if self.vouching.sealers(signature).count() >= cx.chain.committee().quorum()
            && let Some(voucher) = self.vouching.voucher(cx, signature)
        {
            self.on_voucher(cx, voucher);
        }
    }

    /// Whether the pool has a voucher for this signature, so that the member has no use for another host's.
    pub fn has_voucher(&self, signature: Signature) -> bool {
        self.pool.has_signature(signature)
    }

    /// Takes a voucher that this member has made, or that its host has had from any other.
    pub fn on_voucher(&mut self, cx: Context, voucher: VerifiedVoucher) {
        if !self.pool.has_fresh(voucher.signature()) {
            self.unsynced_voucher = Some(voucher.clone());
            self.take_voucher(cx, voucher);
        }
    }

    /// Sends the fleet the newest voucher, if its signature is a lone one. That waits for the sync, so that a power cut
    /// of the whole fleet cannot keep the signature from the log.
    pub(super) fn send_lone_voucher(&mut self, cx: Context, out: &mut Vec<Output>) {
        let is_durable =
            |it: &mut VerifiedVoucher| self.confirmer.durable().contains(&it.signature());
        let Some(voucher) = self.unsynced_voucher.take_if(is_durable) else { return };
        // Only what is in a list is sure to be carried across a handover.
        if cx.chain.nominees().is_empty() && self.confirmer.is_lone(cx, voucher.signature()) {
            out.push(Output::Vouched(voucher));
        }
    }

    /// Starts the block of a lone signature, if the host knows of no other that could share it. The sooner that block
    /// follows the certificate, the fewer pulses name the certificate, and most hosts need it for nothing else.
    pub fn order_at_once(&mut self, cx: Context) {
        if self.vouching.waiting() == 0 {
            self.pool.end_signatures_wait(cx);
        }
    }

    /// Puts the signature in the pool, with its candidate if this member has staged one.
    pub(super) fn take_voucher(&mut self, cx: Context, voucher: VerifiedVoucher) {
        let signature = voucher.signature();
        if !self.pool.admit_voucher(cx, voucher) {
            return;
        }
        if let Some(replayed) = self.vouching.replayed(signature) {
            self.pool.attach(cx, replayed.candidate().clone());
        }
        if self.pool.has_fresh(signature) {
            self.vouching.take(signature);
            self.vouching.on_progress(cx);
            self.confirmer.on_pooled(signature);
        }
    }

    /// Takes a signature from this host's disk or its [`crate::Custody`], unless the log has moved past it.
    /// The host replayed the candidate before it kept it, and only it has the key to its records.
    /// If the voucher is the outgoing committee's, the member vouches again, so that confirmation need not wait for the log.
    pub(super) fn inherit(&mut self, cx: Context, proof: Proof, out: &mut Vec<Output>) {
        if let Proof::Vouched(voucher, candidate) = proof
            && let is_old = voucher.epoch != cx.chain.committee().epoch()
            && let Ok(voucher) = voucher.verify(cx.chain)
        {
            let signature = voucher.signature();
            self.take_voucher(cx, voucher);
            if is_old {
                self.pool.mark_inherited(signature);
            }
            candidate.iter().for_each(|it| _ = self.pool.attach(cx, it.clone()));
            if self.pool.has_fresh(signature) {
                self.confirmer.on_restored(signature);
            } else if let Some(Ok(backed)) =
                candidate.map(|it| BackedCandidate::verify(it, cx.chain))
                && let Ok(replayed) = backed.replayed(&[signature.bug])
            {
                self.vouching.stage(cx, replayed, out);
            }
        }
    }

    /// The signatures for which this member has only the outgoing committee's voucher.
    pub(super) fn unlisted(&self) -> Vec<Signature> {
        let pooled = self.pool.entries().filter_map(Entry::signature);
        pooled.filter(|&it| !self.pool.has_fresh(it)).take(BATCH_ENTRIES_MAX).collect()
    }

    /// Asks for the vouchers and the candidates that are due.
    pub(super) fn fetch_due(&mut self, cx: Context, out: &mut Vec<Output>) {
        if self.pool.candidates.next_tick().is_some_and(|at| at <= cx.now) {
            let is_staged = |signature| self.vouching.replayed(signature).is_some();
            self.pool.candidates.forget(|entry, _| entry.signature().is_some_and(is_staged));
        }
        self.pool.ask(cx, self.lag, out);
    }

    /// A member that was told to leave may have been broken into. It votes on vouchers, and gets an exploit only
    /// if the others cannot make one without it.
    pub(super) fn serve_candidates(
        &self,
        cx: Context,
        to: HostId,
        wanted: &[Signature],
        out: &mut Vec<Output>,
    ) {
        let may_see =
            |it: &&Signature| !cx.chain.fleet().is_leaving(to) || self.vouching.is_stuck(cx, **it);
        for &signature in wanted.iter().take(PROOFS_PER_ASK_MAX).filter(may_see) {
            let staged = || Some(self.vouching.replayed(signature)?.candidate());
            if let Some(candidate) = self.pool.candidate(signature).or_else(staged) {
                let proof = Proof::Candidate(candidate.clone());
                out.push(Output::Answer(to, Message::Proof(Entry::Signature(signature), proof)));
            }
        }
    }
}
