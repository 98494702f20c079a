//! Holds a signature back from confirmation, or a precommit from the other members, as [`crate::crossing`] demands.
//!
//! Members and nominees tell each other which vouchers they have with [`Message::Holds`].

use std::collections::BTreeSet;

use cordon_ledger::{BugId, BuildId, Context, HostId, Signature};

use super::Member;
use crate::config::{HOLDS_SIGNATURES_MAX, list_resend_wait};
use crate::message::{Holds, Message};
use crate::output::Output;

impl Member {
    /// Answers [`Output::ReplayOnStaged`]: `input` trips `bugs` on `build`.
    pub fn on_replayed_on(&mut self, cx: Context, build: BuildId, input: &[u8], bugs: &[BugId]) {
        for signature in self.confirmer.withheld().iter().copied() {
            if cx.chain.services().staged_after(signature.build) == Some(build)
                && self.crossing.needs_replay(cx, signature)
                && self.pool.candidate(signature).is_some_and(|it| it.input == input)
            {
                self.crossing.on_replayed(cx, signature, build, bugs);
                self.should_review = true;
            }
        }
    }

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
            self.ask_for_replays(cx, out);
        }
        let held_back = self.crossing.handover().filter(|_| !self.may_hand_over);
        self.agreement.seal_synced(cx, &self.key, held_back.map(|(batch, _)| batch), out);
        if self.ask_holders_at.is_some_and(|at| at <= cx.now) {
            self.ask_holders(cx, out);
        }
    }

    fn release(&mut self, cx: Context) {
        let (crossing, pool) = (&self.crossing, &self.pool);
        // A counterpart is of a later build, so it comes later in the order of signatures.
        let withheld = Vec::from_iter(self.confirmer.withheld().iter().rev().copied());
        for signature in withheld {
            let counterparts = crossing.counterparts.get(&signature).map_or(&[][..], Vec::as_slice);
            if !pool.awaits_candidate(signature)
                && !crossing.needs_copies(pool, signature)
                && !crossing.needs_replay(cx, signature)
            {
                self.confirmer.release(cx, signature, counterparts);
            }
        }
    }

    /// The signatures that this member may have sealed, and that its handover could still lose.
    fn uncopied(&self) -> impl Iterator<Item = Signature> {
        let sealed = self.confirmer.may_have_sealed();
        let sealed = self.crossing.handover().map(|_| sealed).into_iter().flatten();
        sealed.filter(|&signature| self.crossing.needs_copies(&self.pool, signature))
    }

    fn ask_for_replays(&mut self, cx: Context, out: &mut Vec<Output>) {
        for &signature in self.confirmer.withheld() {
            if self.crossing.needs_replay(cx, signature)
                && let Some(candidate) = self.pool.candidate(signature)
                && self.replaying.insert(signature)
            {
                out.push(Output::ReplayOnStaged(signature, candidate.input.clone()));
            }
        }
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
