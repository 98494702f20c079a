//! Holds a signature back from confirmation, or a precommit from the other members, as [`crate::crossing`] demands.
//!
//! Members and nominees tell each other which vouchers they have with [`Message::Holds`].

use std::collections::BTreeSet;

use cordon_ledger::{Context, HostId, Signature};

use super::Member;
use crate::config::{HOLDS_SIGNATURES_MAX, list_resend_wait};
use crate::message::{Holds, Message};
use crate::output::Output;

impl Member {
    pub(super) fn on_holds(
        &mut self,
        cx: Context,
        from: HostId,
        holds: Holds,
        out: &mut Vec<Output>,
    ) {
        self.pool.on_holds(cx, from, &holds);
        out.extend(holds.answer(cx, from, |signature| self.has_synced(signature)));
        self.should_review = true;
    }

    /// These signatures have just been synced. Tells those who may be waiting to hear of them.
    pub(super) fn announce(&mut self, cx: Context, synced: &[Signature], out: &mut Vec<Output>) {
        synced.iter().for_each(|&signature| self.pool.holders.add(signature, cx.me));
        self.should_review = true;
        if !cx.chain.nominees().is_empty() {
            let nominees = cx.chain.nominees().iter().map(|nominee| nominee.host);
            let mut to = BTreeSet::from_iter(nominees.chain(cx.chain.committee().hosts()));
            to.remove(&cx.me);
            out.extend(Holds::announce(cx, Vec::from_iter(to), synced));
        }
    }

    /// Lets the confirmer have the signatures that need wait no longer, seals the votes that are
    /// synced, and asks again for whatever is still missing.
    pub(super) fn review(&mut self, cx: Context, out: &mut Vec<Output>) {
        if self.crossing.follow(cx, &self.agreement) {
            (self.should_review, self.ask_holders_at) = (true, None);
        }
        self.should_review |= !self.pool.stop_awaiting(cx.now).is_empty();
        if std::mem::take(&mut self.should_review) {
            self.release(cx);
            let is_all_copied = self.uncopied().next().is_none();
            self.may_hand_over = is_all_copied;
            if self.crossing.handover().is_none()
                || (self.may_hand_over && self.confirmer.withheld().is_empty())
            {
                self.ask_holders_at = None;
            } else {
                self.ask_holders_at.get_or_insert(cx.now);
            }
        }
        let held_back = self.crossing.handover().filter(|_| !self.may_hand_over);
        self.agreement.seal_synced(cx, &self.key, held_back.map(|(batch, _)| batch), out);
        if self.ask_holders_at.is_some_and(|at| at <= cx.now) {
            self.ask_holders(cx, out);
        }
    }

    fn release(&mut self, cx: Context) {
        let (crossing, pool) = (&self.crossing, &self.pool);
        let withheld = Vec::from_iter(self.confirmer.withheld().iter().copied());
        for signature in withheld {
            if !pool.awaits_candidate(signature) && !crossing.needs_copies(pool, signature) {
                self.confirmer.release(cx, signature);
            }
        }
    }

    /// The signatures that this member may have sealed, and that its handover could still lose.
    fn uncopied(&self) -> impl Iterator<Item = Signature> {
        let sealed = self.confirmer.may_have_sealed();
        let sealed = self.crossing.handover().map(|_| sealed).into_iter().flatten();
        sealed.filter(|&signature| self.crossing.needs_copies(&self.pool, signature))
    }

    /// Asks the hosts that are not known to have the vouchers which something waits for.
    fn ask_holders(&mut self, cx: Context, out: &mut Vec<Output>) {
        let round_trip = cx.chain.fleet().genesis().round_trip;
        self.ask_holders_at = Some(cx.now + list_resend_wait(round_trip, 0));
        let (crossing, pool) = (&self.crossing, &self.pool);
        let is_awaited = |&it: &Signature| crossing.needs_copies(pool, it);
        let withheld = self.confirmer.withheld().iter().copied().filter(is_awaited);
        let awaited = self.uncopied().chain(withheld).filter(|&it| self.has_synced(it));
        let signatures = Vec::from_iter(awaited.take(HOLDS_SIGNATURES_MAX));
        let next = crossing.handover().into_iter().flat_map(|(_, next)| next.hosts());
        let mut to = BTreeSet::from_iter(cx.chain.committee().hosts().chain(next));
        to.retain(|&host| signatures.iter().any(|&it| !pool.holders.include(it, host)));
        let holds = Holds { height: cx.chain.height(), signatures, wants_answer: true };
        if !to.is_empty() {
            out.push(Output::Send(Vec::from_iter(to), Message::Holds(holds)));
        }
    }
}
