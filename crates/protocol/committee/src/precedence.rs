//! Which signatures a batch takes when more are waiting than it can hold.
//!
//! Any fixed order would let liars with many true bugs keep a signature out for good, so the oldest go
//! first. But members differ on what is oldest, and a round without a leader needs them to propose the same
//! batch. So a member goes by its own ages only in round 0. Later rounds all go by one seat's prevote of
//! round 0: that of the seat which leads soonest, of those whose prevotes the member has.
//!
//! The order of the leaders is shuffled for each height, so at two heights in three that seat is correct.

use cordon_ledger::{Batch, Chain, Digest, Entry, Seat};

use crate::leaders::turn;

/// The batch that has precedence at this height, and the turn of the seat that prevoted it.
#[derive(Default)]
pub(crate) struct Precedence(Option<(Digest, Batch)>);

impl Precedence {
    /// Takes a seat's prevote of round 0. One that comes late counts too, so that members come to agree.
    pub fn on_first_prevote(&mut self, chain: &Chain, seat: Seat, batch: &Batch) {
        let turn = turn(chain, seat);
        if self.0.as_ref().is_none_or(|(soonest, _)| turn < *soonest) {
            self.0 = Some((turn, batch.clone()));
        }
    }

    /// Makes a batch of as many of `entries` as fit.
    pub fn select<'a>(&self, entries: impl IntoIterator<Item = &'a Entry>) -> Option<Batch> {
        Batch::select_by(entries, |signature| {
            !self.0.as_ref().is_some_and(|(_, batch)| batch.has_signature(signature))
        })
    }
}
