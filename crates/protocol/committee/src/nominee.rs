//! A nominee's copies of the candidates that the sitting committee has yet to order.
//!
//! The members wait for these copies before they hand over (see [`crate::crossing`]). A nominee fetches,
//! checks and replays each candidate as a member would, and says so once the candidate is on its disk.
//! If the signature has a voucher, that is enough.

use std::collections::BTreeSet;

use cordon_ledger::{
    Candidate, Context, HostId, Installed, ReplayedCandidate, Signature, Time, Voucher,
};

use crate::config::Limits;
use crate::message::{Holds, Message};
use crate::output::Output;
use crate::pool::Pool;

/// A host that has a [`crate::Member`] needs none of this, since its member keeps the candidates.
pub struct Copies {
    pool: Pool,
    unsynced: Vec<Signature>,
    is_syncing: bool,
    synced: BTreeSet<Signature>,
}

impl Copies {
    pub fn new(limits: Limits) -> Self {
        let (unsynced, synced) = Default::default();
        Self { pool: Pool::new(limits), unsynced, is_syncing: false, synced }
    }

    pub fn on_message(
        &mut self,
        cx: Context,
        from: HostId,
        message: Message,
        out: &mut Vec<Output>,
    ) {
        let Some(seat) = cx.chain.committee().seat_of(from) else { return };
        match message {
            Message::Holds(holds) if holds.is_well_formed() => {
                self.pool.on_holds(cx, from, &holds);
                out.extend(holds.answer(cx, from, |signature| self.synced.contains(&signature)));
            }
            Message::Proof(entry, proof)
                if proof.is_for_signature(&entry)
                    && self.pool.fetcher.on_proof(cx, &entry, seat) =>
            {
                if let Some(voucher) = proof.voucher() {
                    let Ok(voucher) = voucher.clone().verify(cx.chain) else {
                        return self.pool.fetcher.drop_source(&entry, seat);
                    };
                    let signature = voucher.signature();
                    self.unsynced.extend(self.pool.admit_voucher(cx, voucher).then_some(signature));
                }
                out.extend(
                    proof.candidate().cloned().map(|candidate| Output::Replay { from, candidate }),
                )
            }
            _ => {}
        }
    }

    /// Takes a candidate that this host has just checked and replayed.
    pub fn admit(&mut self, cx: Context, replayed: ReplayedCandidate) {
        let signature = replayed.candidate().signature;
        if self.pool.admit(cx, replayed) {
            self.unsynced.push(signature);
        }
    }

    /// Answers [`Output::SyncCopies`].
    pub fn on_synced(&mut self, cx: Context, mut synced: Vec<Signature>, out: &mut Vec<Output>) {
        self.is_syncing = false;
        synced.retain(|&signature| self.pool.has_candidate(signature));
        self.synced.extend(&synced);
        out.extend(Holds::announce(cx, cx.chain.committee().others(cx.me).collect(), &synced));
    }

    /// The same committee has certified another block. Returns the candidates that it has made stale.
    pub fn on_installed(
        &mut self,
        cx: Context,
        installed: &Installed,
        out: &mut Vec<Output>,
    ) -> Vec<Candidate> {
        let given_up = self.pool.give_up(cx, installed, out);
        self.pool.on_installed(cx, &installed.block.batch, out);
        self.synced.retain(|&signature| self.pool.has_candidate(signature));
        given_up
    }

    pub fn has(&self, signature: Signature) -> bool {
        self.pool.has_candidate(signature)
    }

    pub fn vouchers(&self) -> impl Iterator<Item = &Voucher> {
        self.pool.vouchers()
    }

    pub fn into_candidates(mut self) -> Vec<Candidate> {
        self.pool.take_candidates(|_| true)
    }

    /// Call it after any other call, and at [`Copies::next_tick`].
    pub fn advance(&mut self, cx: Context, out: &mut Vec<Output>) {
        if !self.is_syncing && !self.unsynced.is_empty() {
            let signatures = std::mem::take(&mut self.unsynced);
            self.pool.save_candidates(cx.chain.height().next(), &signatures, out);
            out.push(Output::SyncCopies(signatures));
            self.is_syncing = true;
        }
        self.pool.fetcher.ask(cx, out);
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.pool.fetcher.next_tick()
    }
}
