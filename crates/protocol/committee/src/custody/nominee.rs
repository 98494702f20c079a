//! A nominee's copies of the signatures that the sitting committee has yet to order.
//!
//! The members wait for these copies before they hand over (see [`crate::crossing`]). A nominee fetches each
//! voucher, and replays its candidate if it can. It says so once they are on its disk.

use std::collections::BTreeSet;

use cordon_ledger::{Context, HostId, Installed, ReplayedCandidate, Signature, Time};

use crate::config::Limits;
use crate::message::{Holds, Message, Proof};
use crate::output::Output;
use crate::pool::Pool;

/// A host that has a [`crate::Member`] needs none of this, since its member keeps the signatures.
pub(super) struct Copies {
    pool: Pool,
    unsynced: Vec<Signature>,
    is_syncing: bool,
    synced: BTreeSet<Signature>,
}

impl Copies {
    pub fn new(cx: Context, limits: Limits) -> Self {
        let (unsynced, synced) = Default::default();
        Self { pool: Pool::new(cx, limits), unsynced, is_syncing: false, synced }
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
            Message::Proof(entry, proof) => {
                if let Some(Proof::Vouched(voucher, _)) =
                    self.pool.on_proof(cx, seat, &entry, proof, out)
                {
                    // An older voucher would lapse at the handover.
                    let is_fresh = voucher.epoch == cx.chain.committee().epoch();
                    match voucher.verify(cx.chain) {
                        Ok(voucher) if is_fresh => _ = self.pool.admit_voucher(cx, voucher),
                        _ => self.pool.fetcher.drop_source(&entry, seat),
                    }
                }
            }
            _ => {}
        }
    }

    /// Takes a candidate that this host has just checked and replayed.
    pub fn admit(&mut self, cx: Context, replayed: ReplayedCandidate, out: &mut Vec<Output>) {
        let signature = replayed.candidate().signature;
        if self.pool.admit_candidate(cx, replayed, out) {
            self.unsynced.push(signature);
        }
    }

    /// Answers [`Output::SyncCopies`].
    pub fn on_synced(&mut self, cx: Context, mut synced: Vec<Signature>, out: &mut Vec<Output>) {
        self.is_syncing = false;
        synced.retain(|&signature| self.pool.has_signature(signature));
        self.synced.extend(&synced);
        out.extend(Holds::announce(cx, cx.chain.committee().others(cx.me).collect(), &synced));
    }

    pub fn on_installed(&mut self, cx: Context, installed: &Installed, out: &mut Vec<Output>) {
        self.pool.on_installed(cx, &installed.block.batch, out);
        self.synced.retain(|&signature| self.pool.has_signature(signature));
    }

    pub fn into_proofs(self) -> Vec<Proof> {
        self.pool.into_proofs()
    }

    /// Call it after any other call, and at [`Copies::next_tick`].
    pub fn advance(&mut self, cx: Context, out: &mut Vec<Output>) {
        self.unsynced.extend(self.pool.stop_awaiting(cx.now));
        if !self.is_syncing && !self.unsynced.is_empty() {
            let signatures = std::mem::take(&mut self.unsynced);
            self.pool.save_candidates(cx.chain.height().next(), &signatures, out);
            out.push(Output::SyncCopies(signatures));
            self.is_syncing = true;
        }
        self.pool.ask(cx, Time::ZERO, out);
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.pool.next_tick(Time::MAX)
    }
}
