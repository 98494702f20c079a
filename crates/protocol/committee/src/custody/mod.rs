//! The one keeper of a host's unordered signatures, wherever no [`crate::Member`] has them in its pool.
//!
//! Other hosts may be enforcing any of these, so each must reach the log. They come from the disk at a start, from
//! a member whose term has ended, and from the sitting committee while this host is a nominee. They all go to this
//! host's next member, or stay here until the log has them.
//!
//! A new committee starts its own sequence of certificates. Until one of those has an inherited signature, a host that
//! starts would not be told of it, so the member does not vouch that anybody is up to date.

mod nominee;
mod recall;

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{
    Candidate, Chain, Context, Epoch, Height, HostId, Installed, ReplayedCandidate, Signature,
    Time, Voucher,
};

use crate::Member;
use crate::config::Limits;
use crate::message::{Message, Proof};
use crate::output::Output;
use nominee::Copies;
pub use recall::{Recall, most_at_once};

#[derive(Default)]
pub struct Custody {
    /// It is bounded as the pools were that these came from.
    kept: BTreeMap<Signature, Kept>,
    /// The open signatures that have gone from here to this host's member.
    inherited: BTreeSet<Signature>,
    /// Present from when this host is a nominee without a member, until the handover.
    copies: Option<Copies>,
}

struct Kept {
    /// Its voucher is checked only when the term begins, since the log may be far behind until then.
    proof: Proof,
    /// The voucher of an earlier committee that this one has replaced. It shows that the signature is inherited.
    replaced: Option<Voucher>,
    /// The height of the block for which it was last saved.
    saved_for: Height,
    source: Source,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Store,
    /// The store has lost it, and it was found beside the keys.
    Keys,
    Pool,
}

/// What a start finds on the disk.
impl Custody {
    /// Takes a proof that was saved for the block at `height`. `chain` is the log as far as it has been read.
    pub fn on_saved(&mut self, chain: &Chain, height: Height, proof: &Proof) {
        self.add(chain, height, proof.clone(), Source::Store);
    }

    /// As [`Custody::on_saved`], for a copy from beside the keys. Call it once the whole store has been read.
    pub fn on_copied(&mut self, chain: &Chain, height: Height, proof: &Proof) {
        let stored = proof.signature().and_then(|it| self.kept.get(&it));
        let stored =
            stored.map(|it| (it.saved_for, epoch(&it.proof), it.proof.candidate().is_some()));
        if stored < Some((height, epoch(proof), proof.candidate().is_some())) {
            self.add(chain, height, proof.clone(), Source::Keys);
        }
    }

    /// The disk has a block at `height` with this signature, though perhaps after a gap in the log.
    pub fn on_ordered(&mut self, signature: Signature, height: Height) {
        if self.kept.get(&signature).is_some_and(|it| it.saved_for <= height) {
            self.kept.remove(&signature);
        }
    }

    /// Forgets the signatures whose candidates pass `test`.
    pub fn forget(&mut self, test: impl Fn(&Candidate) -> bool) {
        self.kept.retain(|_, kept| !kept.proof.candidate().is_some_and(&test));
    }

    fn add(&mut self, chain: &Chain, saved_for: Height, proof: Proof, source: Source) {
        if let Some(signature) = proof.signature()
            && chain.ordered_in(signature) < Some(saved_for)
        {
            let replaced = self.kept.remove(&signature).and_then(|old| {
                old.proof
                    .voucher()
                    .filter(|it| Some(it.epoch) < epoch(&proof))
                    .cloned()
                    .or(old.replaced)
            });
            self.kept.insert(signature, Kept { proof, replaced, saved_for, source });
        }
    }
}

fn epoch(proof: &Proof) -> Option<Epoch> {
    proof.voucher().map(|it| it.epoch)
}

/// The beginning and the end of a term.
impl Custody {
    /// Takes over what a pool held. The host submits the candidates too, for the members that lack them.
    pub fn keep(&mut self, cx: Context, proofs: Vec<Proof>, out: &mut Vec<Output>) {
        out.push(Output::Resubmit(proofs.iter().filter_map(Proof::candidate).cloned().collect()));
        for proof in proofs {
            self.add(cx.chain, cx.chain.height().next(), proof, Source::Pool);
        }
    }

    /// The host is sure of its log, in a new term or after a start. If it `has_seat`, returns the proofs for its member.
    pub fn begin_term(&mut self, cx: Context, has_seat: bool, out: &mut Vec<Output>) -> Vec<Proof> {
        if has_seat {
            self.end_copies(cx, out);
        }
        let mut candidates = Vec::new();
        self.kept.retain(|&signature, kept| cx.chain.ordered_in(signature) < Some(kept.saved_for));
        self.kept.retain(|&signature, Kept { proof, source, .. }| {
            let stands = proof.voucher().is_some_and(|it| it.clone().verify(cx.chain).is_ok());
            let should_submit = match std::mem::replace(source, Source::Pool) {
                Source::Pool => false,
                // A copy can outlast an upgrade, and cannot show that it has been replayed on the new build.
                // Another replay could bring back a signature that has been revoked and allowed since.
                Source::Keys if cx.chain.services().overtaken_by(signature).is_some() => false,
                Source::Keys | Source::Store => !(stands && has_seat),
            };
            candidates.extend(proof.candidate().filter(|_| should_submit).cloned());
            stands
        });
        out.push(Output::Resubmit(candidates));
        let handed = if has_seat { std::mem::take(&mut self.kept) } else { BTreeMap::new() };
        self.inherited = handed.keys().copied().collect();
        let proofs = |it: Kept| [Some(it.proof), it.replaced.map(|it| Proof::Vouched(it, None))];
        handed.into_values().flat_map(proofs).flatten().collect()
    }

    pub fn on_installed(&mut self, cx: Context, installed: &Installed, out: &mut Vec<Output>) {
        self.copies.iter_mut().for_each(|copies| copies.on_installed(cx, installed, out));
        if installed.successor.is_some() {
            self.end_copies(cx, out);
        }
        self.forget_closed(cx);
    }

    /// The log has skipped to a checkpoint.
    pub fn on_skipped(&mut self, cx: Context, out: &mut Vec<Output>) {
        self.end_copies(cx, out);
        self.forget_closed(cx);
    }

    /// What came from the disk stays until the term begins, because it may be for a later block.
    fn forget_closed(&mut self, cx: Context) {
        self.inherited.retain(|&signature| cx.chain.is_open(signature));
        self.kept.retain(|&it, kept| kept.source != Source::Pool || cx.chain.is_open(it));
    }

    fn end_copies(&mut self, cx: Context, out: &mut Vec<Output>) {
        if let Some(copies) = self.copies.take() {
            self.keep(cx, copies.into_proofs(), out);
        }
    }

    /// The open signatures that this host has taken over from an earlier run, term or committee.
    fn signatures(&self, cx: Context) -> impl Iterator<Item = Signature> {
        let kept = self.kept.iter().filter(move |(signature, kept)| {
            cx.chain.ordered_in(**signature) < Some(kept.saved_for)
        });
        kept.map(|it| it.0).chain(&self.inherited).copied().filter(move |&it| cx.chain.is_open(it))
    }

    /// The signatures that this host may have sealed from its present seat, and that its log lacks.
    pub fn may_have_sealed(&self, cx: Context, member: Option<&Member>) -> Vec<Signature> {
        match member {
            Some(member) => member.may_have_sealed().collect(),
            None if cx.chain.committee().has(cx.me) => {
                let is_old = |it: &Kept| {
                    epoch(&it.proof).is_some_and(|it| it < cx.chain.committee().epoch())
                };
                self.signatures(cx).filter(|it| !self.kept.get(it).is_some_and(is_old)).collect()
            }
            None => Vec::new(),
        }
    }

    /// Whether this host has a seat, and has taken over a signature that its newest certificate lacks.
    pub fn awaits_confirmation(&self, cx: Context) -> bool {
        let newest = cx.confirmed.newest(cx.chain);
        let is_listed = |signature| newest.is_some_and(|it| it.confirmation.contains(signature));
        cx.chain.committee().has(cx.me) && !self.signatures(cx).all(is_listed)
    }
}

/// A nominee's copies. It keeps them even before it is ready, because members that wait for them attest nothing.
impl Custody {
    /// Takes a message for which this host has no member.
    pub fn on_message(
        &mut self,
        cx: Context,
        limits: Limits,
        (from, message): (HostId, Message),
        out: &mut Vec<Output>,
    ) {
        let is_needed = || cx.chain.is_nominee(cx.me) || cx.chain.committee().has(cx.me);
        if self.copies.is_none() && !cx.chain.nominees().is_empty() && is_needed() {
            self.copies = Some(Copies::new(cx, limits));
        }
        if let Some(copies) = &mut self.copies {
            copies.on_message(cx, from, message, out);
        }
    }

    /// Takes a candidate that this host has checked and replayed, but has no member for.
    pub fn admit(&mut self, cx: Context, replayed: ReplayedCandidate, out: &mut Vec<Output>) {
        if !cx.chain.is_open(replayed.candidate().signature) {
            out.push(Output::Resubmit(vec![replayed.into_candidate()]));
        } else if let Some(copies) = &mut self.copies
            && replayed.is_still_backed(cx.chain)
        {
            copies.admit(cx, replayed, out);
        }
    }

    /// Answers [`Output::SyncCopies`].
    pub fn on_synced(&mut self, cx: Context, synced: Vec<Signature>, out: &mut Vec<Output>) {
        if let Some(copies) = &mut self.copies {
            copies.on_synced(cx, synced, out);
        }
    }

    /// Call it after any other call, and at [`Custody::next_tick`].
    pub fn advance(&mut self, cx: Context, out: &mut Vec<Output>) {
        self.copies.iter_mut().for_each(|copies| copies.advance(cx, out));
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.copies.as_ref().and_then(Copies::next_tick)
    }
}
