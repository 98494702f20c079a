//! How entries get into a member's pool, with the check that each kind must pass, and how candidates leave it.

use cordon_ledger::{
    Candidate, Command, Context, Digest, Entry, HostId, Installed, ReplayedCandidate, Statement,
};

use super::Member;
use crate::config::AWAITING_MODULE_MAX;
use crate::message::Proof;
use crate::output::Output;
use crate::wal::WalRecord;

impl Member {
    /// Takes a candidate that this host has just checked and replayed.
    pub fn admit(&mut self, cx: Context, replayed: ReplayedCandidate, out: &mut Vec<Output>) {
        let signature = replayed.candidate().signature;
        let is_usable = replayed.is_still_backed(cx.chain) && cx.chain.is_open(signature);
        if self.unrepeatable.has(cx, signature) && !self.pool.has_candidate(signature) {
            // Without a voucher it is not resubmitted, since the host would then be committed to it.
            if is_usable {
                self.stage(cx, replayed, out);
            }
        } else if !is_usable {
            out.push(Output::Resubmit(replayed.into_candidate()));
        } else if self.pool.admit(cx, replayed) {
            self.confirmer.on_pooled(signature);
            // The candidate has come back with fresh reports, and its signature is already in every list.
            if self.confirmer.durable().contains(&signature) {
                self.pool.set_spread(signature);
            }
        }
    }

    /// Takes an operator's command, a nominee's acceptance, a request to join, or a checkpoint that is due.
    pub fn submit(&mut self, cx: Context, from: HostId, entry: Entry, out: &mut Vec<Output>) {
        if self.pool.has_room_for(&entry) {
            self.check(cx, from, entry, Proof::SelfContained, out);
        }
    }

    /// This host has fetched and checked a module, so the commands that waited for it enter the pool.
    pub fn on_module(&mut self, cx: Context, digest: Digest) {
        self.modules.insert(digest);
        for (_, entry) in self.awaiting_module.iter().filter(|waiting| waiting.0 == digest) {
            self.pool.admit_non_signature(cx, entry.clone(), Proof::SelfContained);
        }
        self.awaiting_module.retain(|waiting| waiting.0 != digest);
    }

    /// Adds `entry` to the pool if `proof` is valid. A signature must first be replayed by the host, and
    /// comes back through [`Member::admit`].
    pub(super) fn check(
        &mut self,
        cx: Context,
        from: HostId,
        entry: Entry,
        proof: Proof,
        out: &mut Vec<Output>,
    ) {
        if self.pool.has(&entry) || cx.chain.admits(&entry).is_err() {
            return;
        }
        let is_valid = match (&entry, &proof) {
            (_, Proof::Candidate(candidate)) if proof.is_for_signature(&entry) => {
                if self.vouching.candidate(candidate.signature).is_none() {
                    out.push(Output::Replay { from, candidate: candidate.clone() });
                }
                return;
            }
            (_, Proof::Vouched(voucher, candidate)) if proof.is_for_signature(&entry) => {
                if let Ok(verified) = voucher.clone().verify(cx.chain) {
                    return self.take_vouched(cx, from, verified, candidate.as_ref(), out);
                }
                false
            }
            (_, Proof::ReconfigurationVote(quorum)) => {
                entry.reconfiguration_vote_epoch().is_some_and(|epoch| {
                    cx.chain.verify_quorum(
                        quorum,
                        &Statement::ReconfigurationVote { epoch, entry: &entry },
                    )
                })
            }
            (Entry::Join(join), Proof::SelfContained) => {
                cx.chain.verify(&join.claims(cx.chain.fleet().id()))
            }
            (Entry::Accept(accept), Proof::SelfContained) => accept.is_sealed(cx.chain),
            // `Chain::admits` has compared the checkpoint with this host's own state.
            (Entry::Checkpoint(_), Proof::SelfContained) => true,
            // `Chain::admits` has checked the command's seals. A member votes to enrol a module only once it
            // has the module, so that f+1 correct members can serve it to the fleet.
            (Entry::Command(signed), Proof::SelfContained) => match &signed.command {
                Command::Enrol(module) if !self.modules.contains(&module.digest) => {
                    out.push(Output::Fetch { from, module: module.clone() });
                    self.awaiting_module.retain(|waiting| waiting.1 != entry);
                    self.awaiting_module.truncate(AWAITING_MODULE_MAX - 1);
                    return self.awaiting_module.push_front((module.digest, entry.clone()));
                }
                _ => true,
            },
            _ => false,
        };
        if is_valid {
            self.pool.admit_non_signature(cx, entry, proof);
        } else if let Some(seat) = cx.chain.committee().seat_of(from) {
            self.pool.fetcher.drop_source(&entry, seat);
        }
    }

    /// Removes and returns the candidates that this member can no longer propose after the block.
    pub fn give_up_candidates(
        &mut self,
        cx: Context,
        installed: &Installed,
        out: &mut Vec<Output>,
    ) -> Vec<Candidate> {
        for candidate in self.vouching.on_installed(cx, installed) {
            let entry = Entry::Signature(candidate.signature);
            out.push(Output::Save(
                installed.height,
                WalRecord::Proof(entry, Proof::Candidate(candidate)),
            ));
        }
        self.pool.give_up(cx, installed, out)
    }

    /// The host has skipped to a checkpoint. Returns every candidate that this member held.
    pub fn into_candidates(mut self) -> Vec<Candidate> {
        self.pool.take_candidates(|_| true)
    }
}
