//! How a member makes, takes and restores vouchers. [`crate::vouching`] says why they are needed.

use cordon_ledger::{
    Candidate, Context, Entry, Height, HostId, ReplayedCandidate, Seal, Seat, Signature,
    VerifiedVoucher, Voucher,
};

use super::Member;
use crate::config::REPLAYED_SEALS_MAX;
use crate::message::Message;
use crate::output::Output;

impl Member {
    /// Stages a candidate that may not enter the pool without a voucher, and tells the other members.
    pub(super) fn stage(
        &mut self,
        cx: Context,
        replayed: ReplayedCandidate,
        out: &mut Vec<Output>,
    ) {
        let signature = replayed.candidate().signature;
        if let Some(seal) = self.vouching.stage(cx, &self.key, replayed) {
            self.pool.fetcher.on_checked(&Entry::Signature(signature));
            out.push(Output::to_others(cx, Message::replayed(cx, vec![(signature, seal)])));
            self.count_seals(cx, signature, out);
        }
    }

    pub(super) fn on_replayed_seals(
        &mut self,
        cx: Context,
        seat: Seat,
        seals: Vec<(Signature, Option<Height>, Seal)>,
        out: &mut Vec<Output>,
    ) {
        for (signature, last_ordered, seal) in seals.into_iter().take(REPLAYED_SEALS_MAX) {
            if cx.chain.is_open(signature)
                && cx.chain.ordered_in(signature) == last_ordered
                && !self.pool.has_candidate(signature)
            {
                self.vouching.add_seal(cx, seat, signature, seal);
                self.count_seals(cx, signature, out);
                // The proof that comes back has the voucher too, if there is one by then.
                if self.vouching.lacks(signature) {
                    self.pool.want_signatures(cx, seat, &[signature]);
                }
            }
        }
    }

    /// Makes the voucher, if this member has staged the signature and has enough seals.
    fn count_seals(&mut self, cx: Context, signature: Signature, out: &mut Vec<Output>) {
        if self.vouching.candidate(signature).is_some()
            && let Some(voucher) = self.vouching.voucher(cx, signature)
        {
            self.take_voucher(cx, voucher, out);
        }
    }

    /// Takes another member's proof. This member can then vote for the signature, and can seal lists with it too
    /// if its one replay of `candidate` shows the bug.
    pub(super) fn take_vouched(
        &mut self,
        cx: Context,
        from: HostId,
        voucher: VerifiedVoucher,
        candidate: Option<&Candidate>,
        out: &mut Vec<Output>,
    ) {
        let signature = voucher.signature();
        self.take_voucher(cx, voucher, out);
        match candidate.filter(|it| it.check_reporters(cx.chain).is_ok()).cloned() {
            _ if self.has_pooled(signature) => {}
            Some(candidate) => out.push(Output::Replay { from, candidate }),
            None => self.pool.await_candidate(cx, signature),
        }
    }

    /// Puts the signature in the pool, so that this member can vote for it. It seals no list with that
    /// signature unless it has replayed a candidate too.
    fn take_voucher(&mut self, cx: Context, voucher: VerifiedVoucher, out: &mut Vec<Output>) {
        let signature = voucher.signature();
        if self.pool.admit_voucher(cx, voucher) {
            match self.vouching.take(signature) {
                Some(replayed) => self.admit(cx, replayed, out),
                None => self.confirmer.on_pooled(signature),
            }
        }
    }

    /// Takes a voucher from this host's disk, its last term or its copies, unless the log has moved past it.
    pub fn restore_voucher(&mut self, cx: Context, voucher: Voucher, out: &mut Vec<Output>) {
        if let Ok(voucher) = voucher.verify(cx.chain) {
            let signature = voucher.signature();
            self.inherit(signature);
            self.take_voucher(cx, voucher, out);
            self.pool.await_candidate(cx, signature);
        }
    }

    /// The vouchers of the signatures in the pool, which the host must keep for its next term.
    pub fn vouchers(&self) -> impl Iterator<Item = &Voucher> {
        self.pool.vouchers()
    }
}
