//! The unordered signatures that this host has taken over from an earlier run, term or committee.
//!
//! Other hosts may be enforcing any of them. A new committee starts its own sequence of certificates,
//! so until one of those has a signature, a host that starts would not be told of it. A member that has
//! inherited such a signature therefore does not vouch that anybody is up to date.

use cordon_committee::{Copies, Message, Output};
use cordon_ledger::{Candidate, Context, HostId, ReplayedCandidate, Signature};

use super::Membership;

impl Membership {
    /// The host submits these candidates itself from now on, until the log has them.
    pub fn inherit(&mut self, cx: Context, candidates: &[Candidate]) {
        for signature in candidates.iter().map(|it| it.signature).filter(|&it| cx.chain.is_open(it))
        {
            self.inherited.insert(signature);
            self.member.iter_mut().for_each(|member| member.inherit(signature));
        }
    }

    /// Whether this host has a seat, and has inherited a signature that its newest certificate lacks.
    pub fn awaits_confirmation(&self, cx: Context) -> bool {
        let newest = cx.confirmed.newest(cx.chain);
        let is_listed = |signature| newest.is_some_and(|it| it.confirmation.contains(signature));
        cx.chain.committee().has(cx.me) && !self.taken_over(cx).all(is_listed)
    }

    /// The open signatures that this host has inherited, or has found on its disk.
    fn taken_over(&self, cx: Context) -> impl Iterator<Item = Signature> {
        let saved = self.saved.candidates.iter().filter(move |(saved_for, candidate)| {
            cx.chain.ordered_in(candidate.signature) < Some(*saved_for)
        });
        let others = self.inherited.iter().chain(self.saved.vouchers.keys()).copied();
        let all = saved.map(|(_, it)| it.signature).chain(others);
        all.filter(move |&it| cx.chain.is_open(it))
    }

    /// The signatures that this host may have sealed from its present seat, and that its log lacks.
    pub fn may_have_sealed(&self, cx: Context) -> Vec<Signature> {
        match &self.member {
            Some(member) => member.may_have_sealed().collect(),
            None if cx.chain.committee().has(cx.me) => self.taken_over(cx).collect(),
            None => Vec::new(),
        }
    }

    /// Passes a message to the member, or to a nominee's copies. A nominee keeps copies even before it
    /// is ready, because members that wait for those copies attest nothing.
    pub fn on_message(
        &mut self,
        cx: Context,
        from: HostId,
        message: Message,
        out: &mut Vec<Output>,
    ) {
        let is_needed = || cx.chain.is_nominee(cx.me) || cx.chain.committee().has(cx.me);
        if let Some(member) = &mut self.member {
            return member.on_message(cx, from, message, out);
        }
        if self.copies.is_none() && !cx.chain.nominees().is_empty() && is_needed() {
            self.copies = Some(Copies::new(self.limits));
        }
        if let Some(copies) = &mut self.copies {
            copies.on_message(cx, from, message, out);
        }
    }

    /// Takes a candidate that this host has checked and replayed, but has no member for.
    pub fn admit_copy(&mut self, cx: Context, replayed: ReplayedCandidate, out: &mut Vec<Output>) {
        let signature = replayed.candidate().signature;
        let is_open = cx.chain.is_open(signature);
        // Either path would commit this host to a signature that others may be unable to reproduce.
        if self.unrepeatable.has(cx, signature)
            && !self.copies.as_ref().is_some_and(|it| it.has(signature))
        {
            return;
        }
        match &mut self.copies {
            Some(copies) if is_open && replayed.is_still_backed(cx.chain) => {
                copies.admit(cx, replayed)
            }
            _ => out.push(Output::Resubmit(replayed.into_candidate())),
        }
    }

    pub fn on_copies_synced(&mut self, cx: Context, synced: Vec<Signature>, out: &mut Vec<Output>) {
        if let Some(copies) = &mut self.copies {
            copies.on_synced(cx, synced, out);
        }
    }

    /// Gives the new member the vouchers that this host has kept. Without a member they stay, in case this host is
    /// a nominee. Those that no longer stand are dropped.
    pub(super) fn restore_vouchers(&mut self, cx: Context, out: &mut Vec<Output>) {
        self.saved.vouchers.retain(|_, voucher| voucher.clone().verify(cx.chain).is_ok());
        let Some(member) = &mut self.member else { return };
        for (signature, voucher) in std::mem::take(&mut self.saved.vouchers) {
            self.inherited.insert(signature);
            member.restore_voucher(cx, voucher, out);
        }
    }

    /// Ends the keeping of copies, and returns them for the host to submit.
    pub(super) fn take_copies(&mut self) -> Vec<Candidate> {
        self.saved.keep_vouchers(self.copies.iter().flat_map(Copies::vouchers));
        self.copies.take().map(Copies::into_candidates).unwrap_or_default()
    }
}
