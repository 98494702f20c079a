//! Resumes a height from the write-ahead log, so that a restarted member keeps its votes and its lock.

use cordon_ledger::{Context, Entry, HostId, Phase, Signature};

use super::Member;
use crate::output::Output;
use crate::wal::{UnsealedVote, WalRecord};

impl Member {
    /// `wal_records` is what the disk holds for the next height.
    pub(super) fn restore(
        &mut self,
        cx: Context,
        mut wal_records: Vec<WalRecord>,
        out: &mut Vec<Output>,
    ) {
        self.agreement.abstains = cx.chain.height() < self.may_have_voted_through;
        // Each start writes the records again. If a record is damaged, only its later copy is read, and
        // so the votes may be out of order.
        wal_records.sort_by_key(|wal_record| match wal_record {
            WalRecord::Proof(..) => None,
            WalRecord::Vote(vote) => Some((vote.round, vote.phase)),
            WalRecord::Lock(polka) => Some((polka.round, Phase::Precommit)),
        });
        let (mut votes, mut lock) = (Vec::new(), None);
        for wal_record in wal_records {
            // A record that can be read may still not be durable. After a failed sync, the kernel serves
            // pages that it will never write, and reports the next sync as a success.
            out.push(Output::Save(cx.chain.height().next(), wal_record.clone()));
            // The member checked each proof before writing it. Proofs therefore skip the queue of replays
            // and every limit, which might otherwise keep it from finishing a height that it has voted on.
            match wal_record {
                WalRecord::Proof(Entry::Signature(_), proof) => self.inherit(cx, proof, out),
                WalRecord::Proof(entry, proof) => {
                    if let Entry::Command(signed) = &entry
                        && let Some(module) = signed.command.module()
                    {
                        self.modules.insert(module.digest);
                    }
                    self.check(cx, cx.me, entry, proof, out)
                }
                WalRecord::Vote(vote) => votes.push(vote),
                WalRecord::Lock(polka) => {
                    let batch = Some(polka.batch.clone());
                    votes.push(UnsealedVote { round: polka.round, phase: Phase::Precommit, batch });
                    lock = Some(polka);
                }
            }
        }
        self.tracking_vote_syncs(cx, out, |member, out| {
            member.agreement.restore(cx, votes, lock, &member.pool, out)
        });
    }

    /// Fetches the signatures that this member lacks, of those that the member `from` says it has.
    pub fn fetch(&mut self, cx: Context, from: HostId, signatures: &[Signature]) {
        if let Some(seat) = cx.chain.committee().seat_of(from) {
            self.pool.want_signatures(cx, seat, signatures);
        }
    }

    /// Says whether each signature that this member helped to confirm before its start is durable or ordered.
    /// It seals no list until then, because that seal would stay valid after its recovery.
    pub fn set_has_recalled(&mut self, has_recalled: bool) {
        self.confirmer.has_recalled = has_recalled;
    }
}
