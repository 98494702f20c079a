//! How entries get into a member's pool, with the check that each kind must pass. Signatures enter through `vouchers`.

use cordon_ledger::{Context, Digest, Entry, HostId, Statement};

use super::Member;
use crate::config::AWAITING_MODULE_MAX;
use crate::message::Proof;
use crate::output::Output;

impl Member {
    /// Takes an operator's command, a nominee's acceptance, a request to join, or a checkpoint that is due.
    pub fn submit(&mut self, cx: Context, from: HostId, entry: Entry, out: &mut Vec<Output>) {
        let is_obsolete =
            entry.command().is_some_and(|it| cx.chain.services().is_obsolete(&it.command));
        if !is_obsolete && self.pool.has_room_for(&entry) {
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

    /// The modules that this member would vote to enrol without another look at its disk.
    pub fn known_modules(&self) -> impl Iterator<Item = Digest> {
        self.modules.iter().copied()
    }

    /// Adds `entry` to the pool if `proof` is valid.
    pub(super) fn check(
        &mut self,
        cx: Context,
        from: HostId,
        entry: Entry,
        proof: Proof,
        out: &mut Vec<Output>,
    ) {
        let has_it = entry.signature().map_or(self.pool.has(&entry), |it| self.pool.has_fresh(it));
        if has_it || cx.chain.admits(&entry).is_err() {
            return;
        }
        let is_valid = match (&entry, &proof) {
            (&Entry::Signature(signature), Proof::Vouched(voucher, _)) => {
                match voucher.clone().verify(cx.chain) {
                    Ok(it) if it.signature() == signature => return self.take_voucher(cx, it),
                    _ => false,
                }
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
            (Entry::Command(signed), Proof::SelfContained) => match signed.command.module() {
                Some(module) if !self.modules.contains(&module.digest) => {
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
}
